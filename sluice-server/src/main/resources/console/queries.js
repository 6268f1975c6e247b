// Lists and cancels the cluster's queries.
import { fetchJson } from "./api.js";
import { createElement, formatCount, formatMillis, formatTime, showText } from "./elements.js";
import { createLink } from "./links.js";
import { LiveTable } from "./live-table.js";
import { createMainReason } from "./reasons.js";

const MAX_STATEMENT_LENGTH = 300;
const MAX_LOOKUP_COUNT = 3;

/** The default limit of GET /v1/status. */
const MAX_LISTED_COUNT = 100;

/** The queries that this page has canceled: null, or the error if the request failed. @type {Map<string, string | null>} */
const cancellations = new Map();

const element = document.getElementById("queries");
const table = new LiveTable(
  element,
  [
    { title: "Query", className: "code", width: 136, render: (query) => createLink("query", query.query_id) },
    { title: "Start (UTC)", width: 92, render: (query) => formatTime(query.start_time) },
    { title: "Tenant", width: 170, render: (query) => Object.assign(createElement("span", "", query.tenant), { title: query.tenant }) },
    { title: "State", className: "status", width: 175, render: (query) => createElement("span", query.state, describeState(query)) },
    { title: "Elapsed", className: "number", width: 78, render: (query) => formatMillis(query.elapsed_millis) },
    { title: "CPU", className: "number", width: 78, render: (query) => formatMillis(query.cpu_millis) },
    { title: "Main reason", className: "optional", width: 150, render: (query) => createMainReason(query.wait_millis) },
    { title: "Slowest worker", className: "optional", width: 130, render: (query) => query.slowest_worker_id ?? "" },
    { title: "Statement", className: "code", render: renderStatement },
    { title: "", width: 94, render: renderCancelButton },
  ],
  (query) => query.query_id,
);

element.addEventListener("click", async ({ target }) => {
  if (!target.matches("button.cancel")) return;
  const queryId = target.value;
  target.disabled = true;
  cancellations.set(queryId, null);
  await fetchJson(`v1/query/${queryId}`, "DELETE").catch((error) => cancellations.set(queryId, error.message));
  await refreshRow(queryId);
});

/** @type {(status: object, hasNewFilter: boolean) => void} */
export function showQueries(status, hasNewFilter) {
  if (hasNewFilter) table.clearRows();
  table.showItems(status.queries);
  const note = table.isInUse() ? " · order paused" : status.queries.length === 0 ? " · no query matches" : "";
  const limitNote = status.queries.length >= MAX_LISTED_COUNT ? ` · only the first ${MAX_LISTED_COUNT} matches are listed` : "";
  showText("running-count", `${formatCount(status.running_count)} queued or running${limitNote}${note}`);
  for (const query of table.listStaleItems().filter(isActive).slice(0, MAX_LOOKUP_COUNT)) refreshRow(query.query_id, query);
}

/** Looks up a query that has left the list. Without an answer, its `previous` state is no longer shown. */
async function refreshRow(queryId, previous) {
  const query = await fetchJson(`v1/query/${queryId}`).catch(() => previous && { ...previous, state: "unknown" });
  if (query) table.updateItem(query);
}

function isActive(query) {
  return query.state === "queued" || query.state === "running";
}

/** Only scans have a known amount of work, so nothing estimates the progress after them. */
function describeState(query) {
  if (query.state === "failed") return `failed ${query.sqlstate}`;
  const isScanning = query.state === "running" && query.scanned_row_count < query.estimated_row_count;
  return isScanning ? `running, ${Math.floor((100 * query.scanned_row_count) / query.estimated_row_count)}% scanned` : query.state;
}

function renderStatement(query) {
  const cancellationError = isActive(query) && cancellations.get(query.query_id);
  const error = cancellationError ? `Not canceled: ${cancellationError}` : query.state === "failed" && query.error_message;
  const sql = query.sql.replace(/^\s*(--.*\n\s*)*/, "").slice(0, MAX_STATEMENT_LENGTH);
  return createElement("span", "", createElement("span", "failed", error ? `${error} ` : ""), sql);
}

function renderCancelButton(query) {
  if (!isActive(query) && !cancellations.has(query.query_id)) return "";
  const disabled = !isActive(query) || cancellations.get(query.query_id) === null;
  return Object.assign(createElement("button", "cancel", "Cancel"), { value: query.query_id, disabled });
}
