// Runs the editor's statement and shows its first rows. A result counts only with its end marker.
import { resolveUrl } from "./api.js";
import { createElement, createHeader, createRow, formatCount, formatMillis, formatQuantity } from "./elements.js";

const MAX_SHOWN_ROW_COUNT = 1000;
const CELLS_PER_PAGE = 10_000;

/** These rows overflow the viewport, which can then be scrolled. */
const MIN_PAGE_ROW_COUNT = 10;

const MAX_CELL_LENGTH = 300;
const MAX_CONTEXT_LENGTH = 60;
const NUMERIC_TYPE = /^(smallint|integer|bigint|real|double precision|numeric\(.*\))$/;

const [input, runButton, stopButton, status, table, errorLocation] = ["sql", "run", "stop", "result-status", "result", "error-location"].map((id) =>
  document.getElementById(id),
);

/** Calls `onQuery` with "" when a statement is submitted, and with its id once it has one. */
export function startEditor(onQuery) {
  runButton.addEventListener("click", () => runStatement(onQuery));
  input.addEventListener("keydown", (event) => {
    if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) runButton.click();
  });
}

async function runStatement(onQuery) {
  const controller = new AbortController();
  stopButton.onclick = () => controller.abort();
  [runButton.disabled, stopButton.disabled] = [true, false];
  showStatus("Running…", "muted");
  onQuery("");
  table.replaceChildren();
  errorLocation.hidden = true;
  try {
    await fetchResult(controller.signal, onQuery);
  } catch (error) {
    showStatus(controller.signal.aborted ? "Canceled" : error.message, "failed");
  } finally {
    [runButton.disabled, stopButton.disabled] = [false, true];
  }
}

async function fetchResult(signal, onQuery) {
  const startTime = performance.now();
  const sql = input.value;
  const response = await fetch(resolveUrl("v1/query"), { method: "POST", body: JSON.stringify({ sql }), signal });
  if (response.headers.get("Content-Type") !== "application/x-ndjson") throw new Error(`The coordinator does not answer: HTTP status ${response.status}`);
  let columns = [];
  const rows = [];
  for await (const text of readLines(response.body)) {
    if (rows.length === MAX_SHOWN_ROW_COUNT && text.startsWith('{"type":"batch"')) continue;
    // The source text keeps the digits of integers above 2^53.
    const line = JSON.parse(text, (_, value, context) => (typeof value === "number" && context ? context.source : value));
    if (line.type === "schema") {
      columns = line.columns;
      if (line.query_id) onQuery(line.query_id);
    } else if (line.type === "batch") {
      rows.push(...line.rows.slice(0, MAX_SHOWN_ROW_COUNT - rows.length));
    } else if (line.type === "error") {
      if (line.position) showErrorPosition(sql, Number(line.position));
      throw new Error(`${line.sqlstate}: ${line.message}`);
    } else if (line.type === "end") {
      showRows(columns, rows);
      const rowCount = Number(line.row_count);
      const shown = rows.length < rowCount ? ` (first ${formatCount(rows.length)} shown)` : "";
      const elapsed = formatMillis(performance.now() - startTime);
      const warning = line.warning ? `. Warning: ${line.warning}` : "";
      showStatus(`${formatQuantity(rowCount, "row")}${shown} in ${elapsed}, checksum ${line.checksum}${warning}`, "muted");
      return;
    }
  }
  throw new Error("The result is incomplete: the response has no end marker.");
}

async function* readLines(body) {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let remainder = "";
  for (let part = await reader.read(); !part.done; part = await reader.read()) {
    const lines = (remainder + part.value).split("\n");
    remainder = lines.pop();
    yield* lines;
  }
}

function showRows(columns, rows) {
  const definitions = columns.map((column, index) => ({
    title: column.name,
    className: NUMERIC_TYPE.test(column.type) ? "number" : "",
    render: (row) => (row[index] === null ? createElement("span", "muted", "NULL") : renderValue(String(row[index]))),
  }));
  // The layout of many cells blocks the page, so a wide result grows as it is scrolled.
  const body = createElement("tbody", "");
  const pageRowCount = Math.max(MIN_PAGE_ROW_COUNT, Math.ceil(CELLS_PER_PAGE / Math.max(1, columns.length)));
  const appendPage = () => body.append(...rows.slice(body.rows.length, body.rows.length + pageRowCount).map((row) => createRow(definitions, row)));
  appendPage();
  table.replaceChildren(createHeader(definitions), body);
  const viewport = table.parentElement;
  viewport.onscroll = () => {
    if (body.isConnected && viewport.scrollTop + 2 * viewport.clientHeight >= viewport.scrollHeight) appendPage();
  };
}

/** Shortens a long value until it is requested, because its layout blocks the page. @type {(text: string) => Node | string} */
function renderValue(text) {
  if (text.length <= MAX_CELL_LENGTH) return text;
  const link = Object.assign(createElement("a", "", "… show all"), { href: "" });
  const cell = createElement("span", "", text.slice(0, MAX_CELL_LENGTH).replace(/\p{Surrogate}$/u, ""), link);
  link.onclick = (event) => {
    event.preventDefault();
    cell.textContent = text;
  };
  return cell;
}

/** Marks the character at `position`, which counts code points from 1. @type {(sql: string, position: number) => void} */
function showErrorPosition(sql, position) {
  const before = [...sql].slice(0, position - 1).join("");
  const lines = before.split("\n");
  const lineStart = [...lines.at(-1)];
  const prefix = lineStart.slice(-MAX_CONTEXT_LENGTH).join("");
  const [rest] = sql.slice(before.length).split("\n", 1);
  errorLocation.textContent = `Line ${lines.length}, column ${lineStart.length + 1}:\n${prefix}${rest}\n${prefix.replace(/[^\t]/gu, " ")}^`;
  errorLocation.hidden = false;
  if (input.value === sql) {
    input.setSelectionRange(before.length, before.length + rest.match(/^(\w+|.?)/u)[0].length);
    input.focus();
  }
}

function showStatus(text, className) {
  Object.assign(status, { textContent: text, className });
}
