const EVENT_PAGE_SIZE = 20;
const MIN_TIME = Date.UTC(1980);
const MAX_TIME = Date.UTC(2200);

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
  setOptions("lookup-key-name", getSelectedStream().keys);
}

function getSelectedStream() {
  return streams.find(stream => stream.name === getElement("lookup-stream").value);
}

/** Keeps the selection if it is among `names`. */
function setOptions(id, names) {
  const select = getElement(id);
  select.replaceChildren(...names.map(name => new Option(name, name, false, name === select.value)));
}

async function lookUpKey() {
  const lookupNumber = ++lookupCount;
  const key = {key_name: getElement("lookup-key-name").value, key_value: getElement("lookup-key-value").value};
  const stream = getSelectedStream();
  getElement("lookup-result").replaceChildren(createElement("p", "muted", "Waiting for the answer"));
  let content;
  try {
    const path = `v1/streams/${encodeURIComponent(stream.name)}/keys/read`;
    const [answer] = (await requestJson(path, {keys: [key]})).results;
    content = answer.code ? [createElement("p", "error", answer.detail)] : createLookupResult(key, answer);
    if (!answer.code && key.key_name === stream.keys[0]) {
      content.push(await createEventList(stream.name, key.key_value));
    }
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
      createElement("th", "", name, " ", ...marks), createElement("td", "", formatAggregate(name, value)));
  });
  const {partition, offset} = answer.position;
  return [
    createElement("h3", "", `${key.key_name} ${key.key_value}`),
    ...key.key_value === key.key_value.trim() ? [] : [createElement("p", "notice warning",
      "The value begins or ends with white space, so this is another key than the one without it.")],
    createElement("table", "", createElement("tbody", "", ...rows)),
    createElement("p", "muted",
      `As of ${new Date(answer.as_of).toISOString()}, at offset ${formatCount(offset)} of partition ${partition}`),
  ];
}

/** The API has no types of aggregates, so a time is known by its name and its range. */
function formatAggregate(name, value) {
  if (value === null) {
    return NO_VALUE;
  }
  const isTime = /(^|_)(time|at|date)(_|$)/.test(name) && Number.isInteger(value) && value >= MIN_TIME && value < MAX_TIME;
  return isTime ? new Date(value).toISOString() : formatCount(value);
}

/** Returns the newest events of a primary key, with a button that adds older ones. */
async function createEventList(streamName, key) {
  const rows = createElement("tbody", "");
  const header = createElement("tr", "", ...["Time", "Id", "Fields", "Outcome"].map(name => createElement("th", "", name)));
  const note = createElement("p", "muted");
  const button = Object.assign(createElement("button", "", "Older events"), {type: "button"});
  let cursor;
  async function addPage() {
    button.disabled = true;
    try {
      const page = await requestJson(`v1/streams/${encodeURIComponent(streamName)}/events/list`, {key, limit: EVENT_PAGE_SIZE, cursor});
      rows.append(...page.events.map(createEventRow));
      cursor = page.cursor;
      note.textContent = cursor || rows.children.length ? "" : "The key has no stored events.";
    } catch (failure) {
      note.textContent = describeFailure(failure);
    }
    button.disabled = false;
    button.hidden = !cursor;
  }
  button.addEventListener("click", addPage);
  await addPage();
  return createElement("div", "events",
    createElement("h3", "", "Events"),
    createElement("div", "scroll", createElement("table", "", createElement("thead", "", header), rows)), note, button);
}

function createEventRow(event) {
  const fields = Object.entries(event.fields).slice(1).map(([name, value]) => `${name}=${value}`).join(" ");
  const outcome = event.reason ? createBadge("warning", event.reason) : event.outcome ?? NO_VALUE;
  return createElement("tr", "", ...[new Date(event.time).toISOString(), event.id, fields, outcome].map(cell => createElement("td", "", cell)));
}
