// Runs the editor's statement and shows its first rows. A result counts only with its end marker.
import { createElement, formatCount, formatMillis, renderTable } from "./elements.js";

const MAX_SHOWN_ROW_COUNT = 1000;
const NUMERIC_TYPE = /^(smallint|integer|bigint|real|double precision|numeric\(.*\))$/;

const [input, runButton, stopButton, status, table] = ["sql", "run", "stop", "result-status", "result"].map((id) =>
  document.getElementById(id),
);

/** Calls `onQuery` with the id of each query that the editor starts. */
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
  table.replaceChildren();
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
  const response = await fetch("v1/query", { method: "POST", body: JSON.stringify({ sql: input.value }), signal });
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
      throw new Error(`${line.sqlstate}: ${line.message}`);
    } else {
      showRows(columns, rows);
      const rowCount = Number(line.row_count);
      const shown = rows.length < rowCount ? ` (first ${formatCount(rows.length)} shown)` : "";
      const elapsed = formatMillis(performance.now() - startTime);
      showStatus(`${formatCount(rowCount)} rows${shown} in ${elapsed}, checksum ${line.checksum}`, "muted");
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
  const definitions = columns.map((column, index) => [
    column.name,
    NUMERIC_TYPE.test(column.type) ? "number" : "",
    (row) => (row[index] === null ? createElement("span", "muted", "NULL") : String(row[index])),
  ]);
  renderTable(table, definitions, rows);
}

function showStatus(text, className) {
  Object.assign(status, { textContent: text, className });
}
