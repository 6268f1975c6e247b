// Shows a query's critical path, and the times of each of its workers on the same axis.
import { createElement, createHeader, createRow, formatCount, formatMillis, updateChildren } from "./elements.js";
import { createLink } from "./links.js";
import { createReasonBar, createReasonLabel, sortByWeight } from "./reasons.js";

const MAX_LEGEND_LENGTH = 7;

/** @param {object | null} query the body of GET /v1/query/ID */
export function showTimeline(query) {
  const [legend, table] = ["path-legend", "timeline"].map((id) => document.getElementById(id));
  if (!query) {
    for (const element of [legend, table]) element.replaceChildren();
    return;
  }
  const reasons = sortByWeight(query.wait_millis).slice(0, MAX_LEGEND_LENGTH);
  updateChildren(legend, ...reasons.map(([reason, millis]) => createReasonLabel(reason, formatMillis(millis))));

  const path = { start_millis: 0, end_millis: query.elapsed_millis, critical_millis: query.elapsed_millis, cpu_millis: query.cpu_millis, scanned_row_count: query.scanned_row_count, wait_millis: query.wait_millis };
  const workers = query.workers.toSorted((left, right) => right.critical_millis - left.critical_millis || right.cpu_millis - left.cpu_millis);
  const renderReported = (render) => (lane) => (lane.end_millis === null ? "" : render(lane));
  const columns = [
    { title: "Worker", width: 150, render: (lane) => (lane === path ? createElement("b", "", "Critical path") : createLink("node", lane.worker_id)) },
    { title: "On the path", className: "number", width: 92, render: (lane) => (lane.critical_millis > 0 ? formatMillis(lane.critical_millis) : "") },
    { title: "CPU", className: "number", width: 78, render: renderReported((lane) => formatMillis(lane.cpu_millis)) },
    { title: "Scanned rows", className: "number", width: 116, render: renderReported((lane) => (lane.scanned_row_count === null ? "" : formatCount(lane.scanned_row_count))) },
    {
      title: `Time by reason, from 0 to ${formatMillis(query.elapsed_millis)}. A worker's bar is that of its busiest stage.`,
      render: (lane) => (lane.end_millis === null ? createElement("span", "failed", "No report") : createReasonBar(lane.wait_millis, query.elapsed_millis, formatMillis, lane.start_millis)),
    },
  ];
  updateChildren(table, createHeader(columns), createElement("tbody", "", ...[path, ...workers].map((lane) => createRow(columns, lane))));
}
