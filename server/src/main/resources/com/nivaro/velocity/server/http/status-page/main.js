const REFRESH_INTERVAL_MILLIS = 1000;

let refreshTimer;
let refreshCount = 0;
let lastAnswerTime = null;

/** A later call supersedes one that still waits for its answer. */
async function refreshPage() {
  clearTimeout(refreshTimer);
  const refreshNumber = ++refreshCount;
  let render;
  try {
    const status = await requestJson("v1/status");
    // The list needs a majority of the metadata group, and the status must also show without one.
    await loadStreams(status.schema_version).catch(failure => {
      if (failure.status !== 503) {
        throw failure;
      }
    });
    render = () => showStatus(status);
  } catch (failure) {
    render = () => (failure.status === 401 || failure.status === 403 ? showSignIn : showConnectionError)(failure);
  }
  if (refreshNumber === refreshCount) {
    refreshTimer = setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
    render();
  }
}

function showStatus(status) {
  lastAnswerTime = new Date();
  renderCluster(status);
  showSections("cluster");
  if (status.partitions.some(partition => partition.owner === null)) {
    setVerdict("bad", "Partitions unavailable");
  } else if (status.healthy) {
    setVerdict("good", "Healthy");
  } else {
    setVerdict("warning", "Degraded");
  }
}

/** Stops refreshing, because the node audits every refusal. */
function showSignIn(refusal) {
  clearTimeout(refreshTimer);
  getElement("sign-in-error").textContent = credential ? `Refused: ${refusal.message}.` : "";
  getElement("identity").textContent = "";
  credential = "";
  lastAnswerTime = null;
  clearLookup();
  showSections("sign-in");
  setVerdict("", "Signed out");
  getElement("credential").focus();
}

function showConnectionError(failure) {
  const age = lastAnswerTime ? ` The figures below are from ${lastAnswerTime.toLocaleTimeString()}.` : "";
  getElement("connection-error").textContent =
    `${describeFailure(failure)} Other nodes may be fine, and serve the same page.${age}`;
  showSections("connection-error", lastAnswerTime && "cluster");
  setVerdict("bad", "No connection");
}

function showSections(...ids) {
  ["connection-error", "sign-in", "cluster"].forEach(id => { getElement(id).hidden = !ids.includes(id); });
  getElement("cluster").classList.toggle("outdated", ids.includes("connection-error"));
  getElement("sign-out").hidden = !credential;
}

function setVerdict(tone, text) {
  const verdict = getElement("verdict");
  if (verdict.textContent !== text) {
    verdict.className = `badge ${tone}`;
    verdict.textContent = text;
    document.title = `${text} · Velocity`;
  }
}

function handleSubmit(formId, action) {
  getElement(formId).addEventListener("submit", event => {
    event.preventDefault();
    action();
  });
}

handleSubmit("lookup", lookUpKey);
handleSubmit("sign-in", () => {
  credential = getElement("credential").value.trim();
  getElement("credential").value = "";
  refreshPage();
});
getElement("sign-out").addEventListener("click", () => location.reload());
getElement("lookup-stream").addEventListener("change", updateKeyNames);
refreshPage();
