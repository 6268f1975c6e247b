// Shows the cluster's health, nodes and tenants.
import { CounterRates } from "./counter-rates.js";
import { createElement, createProgressBar, formatBytes, formatCount, formatMillis, formatPercent, formatQuantity, formatTime, showText } from "./elements.js";
import { getWorkerShare } from "./history.js";
import { createLink, getParameter } from "./links.js";
import { LiveTable } from "./live-table.js";
import { describeFailures } from "./rates.js";

const MAX_NAMED_NODE_COUNT = 4;
const NODE_ID_COLLATOR = new Intl.Collator("en", { numeric: true });

/** A lost node has no usage. */
const renderUsage = (render) => (node) => (node.lost_time ? "" : render(node));

/** Only nodes that scan have a cache. */
const renderWorkerUsage = (render) => renderUsage((node) => (node.role === "coordinator" ? "" : render(node)));

/** Renders the growth of a node's `counter` in a second, once that is known. */
const renderRate = (counter, format) => renderWorkerUsage((node) => (node.rates ? format(node.rates[counter], node) : ""));

const nodeRates = new CounterRates(["disk_read_bytes", "source_read_bytes", "cpu_wait_millis"]);

const nodeTable = new LiveTable(
  document.getElementById("nodes"),
  [
    { title: "Node", render: (node) => Object.assign(createElement("span", "", node.node_id), { title: node.node_id }) },
    { title: "Role", width: 95, render: (node) => node.role },
    { title: "State", className: "status", width: 110, render: renderState },
    { title: "Slowest 1%", className: "number", width: 90, render: (node) => (getWorkerShare(node.node_id) > 0 ? formatPercent(getWorkerShare(node.node_id)) : "") },
    { title: "Threads", className: "number", width: 68, render: renderUsage((node) => formatCount(node.thread_count)) },
    { title: "Memory", width: 135, render: renderUsage(renderMemory) },
    { title: "In queries", className: "number", width: 82, render: renderUsage((node) => formatBytes(node.query_memory_bytes)) },
    { title: "Instances", className: "number", width: 78, render: renderUsage((node) => formatCount(node.live_instance_count)) },
    { title: "Filled", className: "number", width: 56, render: renderWorkerUsage((node) => `${node.fill_percent}%`) },
    { title: "Disk reads", className: "number", width: 90, render: renderRate("disk_read_bytes", formatByteRate) },
    { title: "File reads", className: "number", width: 90, render: renderRate("source_read_bytes", formatByteRate) },
    { title: "CPU wait", className: "number", width: 76, render: renderRate("cpu_wait_millis", (millis, node) => `${Math.round(millis / 10 / node.thread_count)}%`) },
  ],
  (node) => node.node_id,
);

const tenantTable = new LiveTable(
  document.getElementById("tenants"),
  [
    { title: "Tenant", width: 170, render: (usage) => Object.assign(createLink("tenant", usage.tenant), { title: usage.tenant }) },
    { title: "CPU", className: "number", render: (usage) => formatMillis(usage.cpu_millis) },
    { title: "Queries", className: "number", render: (usage) => formatCount(usage.query_count) },
    { title: "Failed", className: "number", render: (usage) => createElement("span", usage.failed_query_count ? "failed" : "", formatCount(usage.failed_query_count)) },
    { title: "Queue time", className: "number", render: (usage) => formatMillis(usage.queued_millis) },
    { title: "Cache hits", className: "number", render: renderHitRate },
    { title: "Active", className: "number", render: (usage) => formatCount(usage.active_query_count) },
    { title: "Memory", className: "number", render: (usage) => formatBytes(usage.memory_bytes) },
  ],
  (usage) => usage.tenant,
);

/** @param {object} status the body of GET /v1/status */
export function showCluster(status) {
  const nodes = [...status.lost_nodes, ...nodeRates.addRates(status.nodes)].toSorted(compareNodes);
  const filter = getParameter("node");
  const namedNodes = nodes.filter((node) => node.node_id === filter);
  nodeTable.showItems(namedNodes.length > 0 ? namedNodes : nodes.filter((node) => `${node.node_id} ${node.role} ${node.failure_domain}`.includes(filter)));
  tenantTable.showItems(status.tenants);
  showText("node-count", `${nodes.filter(isActive).length} of ${nodes.length} active`);
  // Only a tenant-bound user gets no totals. Its row has the usage to which the tenant's limits apply.
  const tenantScope = status.totals ? "most CPU time" : "usage of all the tenant's sessions, including service users',";
  showText("tenant-period", `${tenantScope} in the last ${status.tenant_window_seconds} s`);

  const workerCount = nodes.filter((node) => isActive(node) && node.role !== "coordinator").length;
  const listWorkers = (predicate) => nodes.filter((node) => node.role === "worker" && predicate(node)).map((node) => node.node_id);
  const problems = [
    ...(status.totals && workerCount === 0 ? ["No worker is active: queries cannot run"] : []),
    ...describeProblem("Queries and usage are missing, no answer from", status.unreachable_coordinators),
    ...describeProblem("Lost:", listWorkers((node) => node.lost_time)),
    ...describeProblem("Not responding:", listWorkers((node) => node.state === "suspected")),
    ...describeProblem("Slow:", listWorkers((node) => node.slow_resource)),
    ...describeProblem("Table errors (see system.tables):", Object.keys(status.table_errors)),
    ...describeFailures(),
  ];
  const coordinatorCount = Object.keys(status.coordinator_totals).length;
  const summary = status.totals ? `${formatQuantity(coordinatorCount, "coordinator")} and ${formatQuantity(workerCount, "worker")} active` : "";
  showHealth(problems.join(" · ") || summary, problems.length > 0);
}

/** @type {(text: string, hasProblem: boolean) => void} */
export function showHealth(text, hasProblem) {
  Object.assign(document.getElementById("health"), { className: hasProblem ? "status failed" : "status", title: text });
  showText("health", text);
  document.title = hasProblem ? "(!) Sluice" : "Sluice";
}

/** Nodes with a problem come first, and then the workers that slow queries wait for. */
function compareNodes(left, right) {
  return isActive(left) - isActive(right) || getWorkerShare(right.node_id) - getWorkerShare(left.node_id) || NODE_ID_COLLATOR.compare(left.node_id, right.node_id);
}

function isActive(node) {
  return node.state === "active" && !node.slow_resource;
}

function describeProblem(label, nodeIds) {
  const remainder = nodeIds.length > MAX_NAMED_NODE_COUNT ? ` and ${nodeIds.length - MAX_NAMED_NODE_COUNT} more` : "";
  return nodeIds.length === 0 ? [] : [`${label} ${nodeIds.slice(0, MAX_NAMED_NODE_COUNT).join(", ")}${remainder}`];
}

function renderState(node) {
  if (node.state === "active" && node.slow_resource) {
    return Object.assign(createElement("span", "failed", "slow"), { title: `slow_resource=${node.slow_resource}` });
  }
  const state = createElement("span", isActive(node) ? "active" : "failed", node.state ?? `lost ${formatTime(node.lost_time)}`);
  return Object.assign(state, { title: node.reason ?? "" });
}

function renderMemory(node) {
  return createElement("span", "", createProgressBar(node.memory_used_bytes, node.memory_limit_bytes), ` ${formatBytes(node.memory_used_bytes)}`);
}

function formatByteRate(bytes) {
  return `${formatBytes(Math.round(bytes))}/s`;
}

function renderHitRate(usage) {
  const requestCount = usage.cache_hit_count + usage.cache_load_count;
  return requestCount === 0 ? "" : `${Math.floor((1000 * usage.cache_hit_count) / requestCount) / 10}%`;
}
