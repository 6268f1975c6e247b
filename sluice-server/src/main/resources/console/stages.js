// Shows the selected query's statement, timeline and tree of stages.
import { fetchJson } from "./api.js";
import { createElement, formatBytes, formatCount, formatMillis, formatQuantity, formatTime, showText, updateChildren } from "./elements.js";
import { getParameter } from "./links.js";
import { showTimeline } from "./timeline.js";

const NO_SELECTION = "select one in the list to see its timeline, statement and stages";

const [section, stageTree] = ["detail", "stages"].map((id) => document.getElementById(id));

/** @type {{query_id: string, end_time: string | null} | null} */
let shownQuery = null;

export async function refreshDetail() {
  const queryId = getParameter("query");
  if (!queryId) clearDetail(NO_SELECTION);
  if (!queryId || (shownQuery?.query_id === queryId && shownQuery.end_time)) return;
  const outcome = await fetchJson(`v1/query/${encodeURIComponent(queryId)}`).catch((error) => error);
  if (queryId !== getParameter("query")) return;
  if (outcome instanceof Error) showLookupError(queryId, outcome);
  else showQuery(outcome);
}

function showLookupError(queryId, error) {
  if (shownQuery?.query_id !== queryId) clearDetail(queryId);
  else showQuery({ ...shownQuery, state: error.cause === 404 ? "ended, outcome unknown" : "state unknown", stages: [] });
  showText("detail-error", `${error.message}\n\n`);
}

function clearDetail(summary) {
  shownQuery = null;
  showText("detail-summary", summary);
  showText("detail-error", "");
  showText("detail-labels", "");
  showText("detail-sql", "");
  showTimeline(null);
  stageTree.replaceChildren();
}

function showQuery(query) {
  // Selected text is not updated, and must not remain from another query.
  if (shownQuery?.query_id !== query.query_id && section.contains(getSelection().anchorNode)) getSelection().empty();
  shownQuery = query;
  // A tenant-bound user gets no worker ids.
  const placement = query.worker_ids.length > 0 ? ` on ${formatQuantity(query.worker_ids.length, "worker")}` : "";
  const summary = [
    `user ${query.user}, tenant ${query.tenant}, on ${query.coordinator_id}`,
    `started ${query.start_time.slice(0, 10)} ${formatTime(query.start_time)} UTC`,
    `${formatMillis(query.elapsed_millis)} elapsed`,
    `${formatMillis(query.queued_millis)} queued`,
    formatQuantity(query.attempt_count, "attempt"),
    ...(query.end_time ? [] : [`${formatBytes(query.memory_bytes)}${placement}`]),
    ...(query.scanned_row_count === null ? [] : [`${formatQuantity(query.scanned_row_count, "row")} scanned`]),
  ];
  updateChildren(document.getElementById("detail-summary"), `${query.query_id} · `, createElement("output", "status", query.state), ` · ${summary.join(" · ")}`);
  showText("detail-error", query.error_message ? `${query.sqlstate}: ${query.error_message}\n\n` : "");
  const labels = ["application_name", "traceparent"].filter((name) => query[name]).map((name) => `${name}: ${query[name]}\n`);
  showText("detail-labels", labels.join(""));
  showText("detail-sql", query.sql.trim());
  showTimeline(query);
  updateChildren(stageTree, ...query.stages.slice(-1).map((stage) => createSubtree(stage, query)));
}

function createSubtree(stage, query) {
  const inputs = stage.input_stage_ids.map((id) => createSubtree(query.stages[id], query));
  const box = createElement(
    "div",
    "stage",
    createElement("b", "", `Stage ${stage.stage_id} `),
    createElement("span", "muted", formatQuantity(stage.partition_count, "partition")),
    ...stage.operators.map((name, index) => createOperator(name, stage.operator_row_counts[index])),
    ...(stage.operator_row_counts.length > 0 ? createFigures(stage) : [createFigure("muted", "Operators not profiled")]),
  );
  return createElement("div", "subtree", ...(inputs.length > 0 ? [createElement("div", "inputs", ...inputs)] : []), box);
}

function createOperator(name, rowCount) {
  return createElement("div", "operator", name, createElement("span", "muted", rowCount === undefined ? "" : formatCount(rowCount)));
}

function createFigures(stage) {
  const listByReason = (values, formatEntry) =>
    Object.entries(values)
      .sort((left, right) => right[1] - left[1])
      .map(([reason, value]) => formatEntry(reason.replaceAll("_", " "), value))
      .join(", ");
  const instances = listByReason(stage.instance_counts, (reason, count) => `${count} ${reason === "runnable" ? reason : `waiting for ${reason}`}`);
  const waits = listByReason(stage.wait_millis, (reason, millis) => `${reason} ${formatMillis(millis)}`);
  return [
    // Unlike a query's cpu_millis, a stage's includes the time that its threads waited for a core.
    createFigure("usage", `${formatQuantity(stage.output_row_count, "row")} out, ran ${formatMillis(stage.cpu_millis)}`),
    createFigure(instances ? "running" : "muted", instances || "Ended"),
    createFigure("muted", waits ? `Waited: ${waits}` : "No waits"),
  ];
}

function createFigure(className, text) {
  return Object.assign(createElement("div", `figure ${className}`, text), { title: text });
}
