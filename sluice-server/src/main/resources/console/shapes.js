// Lists the statements that have taken the most time, of all tenants or of the selected one.
import { fetchJson } from "./api.js";
import { createElement, formatCount, formatMillis, formatPercent, showText } from "./elements.js";
import { getParameter } from "./links.js";
import { LiveTable } from "./live-table.js";
import { createMainReason } from "./reasons.js";

const renderMillis = (name) => (shape) => (shape[name] === null ? "" : formatMillis(shape[name]));

const table = new LiveTable(
  document.getElementById("shapes"),
  [
    { title: "Shape", className: "code", render: (shape) => Object.assign(createElement("span", "", shape.sql), { title: shape.sql }) },
    { title: "Calls", className: "number", width: 90, render: (shape) => formatCount(shape.call_count) },
    { title: "Failed", className: "number", width: 70, render: (shape) => createElement("span", shape.failed_call_count ? "failed" : "", formatCount(shape.failed_call_count)) },
    { title: "Total time", className: "number", width: 90, render: renderMillis("elapsed_millis") },
    { title: "CPU", className: "number", width: 90, render: renderMillis("cpu_millis") },
    { title: "p50", className: "number", width: 78, render: renderMillis("p50_millis") },
    { title: "p99", className: "number", width: 78, render: renderMillis("p99_millis") },
    { title: "Reuse", className: "number", width: 62, render: (shape) => formatPercent(shape.reusing_call_count / shape.call_count) },
    { title: "Main reason", width: 150, render: (shape) => createMainReason(shape.wait_millis) },
  ],
  (shape) => shape.shape_id,
);

let shownTenant = "";

export async function refreshShapes() {
  const tenant = getParameter("tenant");
  const outcome = await fetchJson(`v1/shapes?${new URLSearchParams({ tenant })}`).catch(() => null);
  if (!outcome || tenant !== getParameter("tenant")) return;
  if (tenant !== shownTenant) table.clearRows();
  shownTenant = tenant;
  table.showItems(outcome.rows);
  showText("shape-scope", `most time${tenant ? ` of tenant ${tenant}` : ""} since the coordinators started`);
}
