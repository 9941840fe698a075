// The server concatenates the scripts of this directory into one module, in the order of StaticDocuments.

const NO_VALUE = "–";

function getElement(id) {
  return document.getElementById(id);
}

/** A string among `children` becomes a text node, so no data is ever parsed as HTML. */
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

function createBadge(tone, text) {
  return createElement("span", `badge ${tone}`, text);
}

function createFigures(valuesByName) {
  const figures = Object.entries(valuesByName).map(([name, value]) =>
    createElement("div", "", createElement("dt", "", name), createElement("dd", "", value)));
  return createElement("dl", "", ...figures);
}

function formatCount(count) {
  return count.toLocaleString("en-US");
}

function formatDuration(millis) {
  if (!Number.isFinite(millis)) {
    return NO_VALUE;
  }
  if (millis >= 1000) {
    return `${(millis / 1000).toFixed(1)} s`;
  }
  return `${Number.isInteger(millis) || millis >= 10 ? Math.round(millis) : millis.toPrecision(2)} ms`;
}

function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  const value = byteCount / 1024 ** exponent;
  return `${value.toFixed(value < 10 ? 1 : 0)} ${units[exponent]}`;
}
