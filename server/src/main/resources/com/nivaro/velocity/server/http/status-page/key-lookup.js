let streams = [];
let streamsSchemaVersion = null;
let lookupCount = 0;

async function loadStreams(schemaVersion) {
  if (schemaVersion !== streamsSchemaVersion) {
    ({streams} = await requestJson("v1/streams"));
    streamsSchemaVersion = schemaVersion;
    setOptions("lookup-stream", streams.map(stream => stream.name));
    updateKeyNames();
  }
}

function updateKeyNames() {
  setOptions("lookup-key-name", streams.find(stream => stream.name === getElement("lookup-stream").value).keys);
}

/** Keeps the selection if it is among `names`. */
function setOptions(id, names) {
  const select = getElement(id);
  select.replaceChildren(...names.map(name => new Option(name, name, false, name === select.value)));
}

async function lookUpKey() {
  const lookupNumber = ++lookupCount;
  const key = {key_name: getElement("lookup-key-name").value, key_value: getElement("lookup-key-value").value};
  let content;
  try {
    const path = `v1/streams/${encodeURIComponent(getElement("lookup-stream").value)}/keys/read`;
    const [answer] = (await requestJson(path, {keys: [key]})).results;
    content = answer.code ? [createElement("p", "error", answer.detail)] : createLookupResult(key, answer);
  } catch (failure) {
    content = [createElement("p", "error", describeFailure(failure))];
  }
  if (lookupNumber === lookupCount) {
    getElement("lookup-result").replaceChildren(...content);
  }
}

function clearLookup() {
  lookupCount++;
  getElement("lookup-key-value").value = "";
  getElement("lookup-result").replaceChildren();
}

function createLookupResult(key, answer) {
  const rows = Object.entries(answer.aggregates).map(([name, value]) => {
    const marks = ["capped", "incomplete"].filter(mark => answer[mark]?.includes(name)).map(mark => createBadge("warning", mark));
    return createElement("tr", "",
      createElement("th", "", name, " ", ...marks), createElement("td", "", value === null ? NO_VALUE : formatCount(value)));
  });
  const {partition, offset} = answer.position;
  return [
    createElement("h3", "", `${key.key_name} ${key.key_value}`),
    createElement("table", "", createElement("tbody", "", ...rows)),
    createElement("p", "muted",
      `As of ${new Date(answer.as_of).toISOString()}, at offset ${formatCount(offset)} of partition ${partition}`),
  ];
}
