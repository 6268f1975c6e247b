// Polls the coordinator and keeps the page up to date.
import { updateCharts } from "./charts.js";
import { startEditor } from "./editor.js";
import { createButton, createElement, createProgressBar, formatBytes, formatCount, formatMillis, renderTable } from "./elements.js";
import { renderQueryDetail } from "./stages.js";

const REFRESH_INTERVAL_MILLIS = 1000;

const NODE_COLUMNS = [
  ["Node", "", (node) => node.node_id],
  ["Role", "", (node) => node.role],
  ["State", "", (node) => createElement("span", node.state === "active" ? "active" : "failed", node.state)],
  ["Threads", "number", (node) => node.thread_count],
  ["Memory", "", (node) => createElement("span", "", createProgressBar(node.memory_used_bytes, node.memory_limit_bytes), ` ${formatBytes(node.memory_used_bytes)}`)],
  ["In queries", "number", (node) => formatBytes(node.query_memory_bytes)],
  ["Instances", "number", (node) => formatCount(node.live_instance_count)],
];

const TENANT_COLUMNS = [
  ["Tenant", "", (usage) => usage.tenant],
  ["Queries", "number", (usage) => formatCount(usage.query_count)],
  ["CPU", "number", (usage) => formatMillis(usage.cpu_millis)],
  ["Memory", "number", (usage) => formatBytes(usage.memory_bytes)],
];

const QUERY_COLUMNS = [
  ["Query", "", (query) => createButton(query.query_id, "link", () => selectQuery(query.query_id))],
  ["Tenant", "", (query) => query.tenant],
  ["State", "", (query) => createElement("span", query.state, query.state)],
  ["Progress", "", (query) => (isActive(query) ? createProgressBar(query.scanned_row_count, query.estimated_row_count || 1) : "")],
  ["Elapsed", "number", (query) => formatMillis(query.elapsed_millis)],
  ["CPU", "number", (query) => formatMillis(query.cpu_millis)],
  ["Scanned rows", "number", (query) => formatCount(query.scanned_row_count)],
  ["Statement", "statement", (query) => query.sql.replace(/^\s*(--.*\n\s*)*/, "")],
  ["", "", (query) => (isActive(query) ? createButton("Cancel", "cancel", () => cancelQuery(query.query_id)) : "")],
];

/** The query whose detail is refreshed, until it has ended. */
let followedQueryId = null;

/** Replacing a button between its press and release would lose the click. */
let isPointerDown = false;

function isActive(query) {
  return query.state === "queued" || query.state === "running";
}

async function fetchJson(path) {
  const response = await fetch(path);
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

function cancelQuery(queryId) {
  fetch(`v1/query/${queryId}`, { method: "DELETE" });
}

function selectQuery(queryId) {
  followedQueryId = queryId;
  refreshDetail();
}

async function refreshDetail() {
  const queryId = followedQueryId;
  const query = await fetchJson(`v1/query/${queryId}`).catch(() => null);
  if (queryId !== followedQueryId) return;
  if (!query || !isActive(query)) followedQueryId = null;
  if (query) {
    renderQueryDetail(query);
  } else {
    document.getElementById("detail").hidden = true;
  }
}

function renderStatus(status) {
  document.getElementById("identity").textContent = `${status.node_id} · ${status.user}`;
  document.getElementById("node-count").textContent = status.nodes.length;
  document.getElementById("running-count").textContent = `${formatCount(status.running_count)} running`;
  for (const section of document.querySelectorAll("[data-cluster-wide]")) section.hidden = !status.totals;
  if (status.totals) updateCharts(status.totals, status.latency_bounds);
  renderTable(document.getElementById("nodes"), NODE_COLUMNS, status.nodes);
  renderTable(document.getElementById("tenants"), TENANT_COLUMNS, status.tenants);
  if (!isPointerDown) renderTable(document.getElementById("queries"), QUERY_COLUMNS, status.queries);
}

async function refreshPage() {
  const errorLabel = document.getElementById("connection-error");
  try {
    if (!document.hidden) renderStatus(await fetchJson("v1/status"));
    if (followedQueryId) await refreshDetail();
    errorLabel.textContent = "";
  } catch (error) {
    errorLabel.textContent = `The coordinator does not answer: ${error.message}`;
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MILLIS);
}

addEventListener("pointerdown", () => (isPointerDown = true));
for (const type of ["pointerup", "pointercancel"]) addEventListener(type, () => (isPointerDown = false));
startEditor(selectQuery);
refreshPage();
