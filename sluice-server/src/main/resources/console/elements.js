// Builds and formats page content. Text is only ever assigned as text, never parsed as HTML.

export function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  element.className = className;
  element.append(...children);
  return element;
}

export function createButton(label, className, onPress) {
  const button = createElement("button", className, label);
  button.addEventListener("click", onPress);
  return button;
}

export function createProgressBar(value, maximum) {
  return Object.assign(document.createElement("progress"), { max: maximum, value });
}

/** Replaces a table's content. Each column is [title, class name, function from item to cell]. */
export function renderTable(table, columns, items) {
  const header = columns.map(([title, className]) => createElement("th", className === "number" ? className : "", title));
  const rows = items.map((item) =>
    createElement("tr", "", ...columns.map(([, className, getCell]) => createElement("td", className, getCell(item)))),
  );
  table.replaceChildren(createElement("thead", "", createElement("tr", "", ...header)), createElement("tbody", "", ...rows));
}

export function formatCount(count) {
  return Math.round(count).toLocaleString("en-US");
}

export function formatMillis(millis) {
  if (millis >= 1000) return `${(millis / 1000).toFixed(1)} s`;
  return `${millis >= 100 ? Math.round(millis) : Number(millis.toPrecision(2))} ms`;
}

export function formatBytes(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(bytes, 1)) / 10));
  return `${Number((bytes / 1024 ** exponent).toFixed(1))} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}
