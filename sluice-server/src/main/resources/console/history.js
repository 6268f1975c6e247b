// Plots the last hour, which the coordinators retain, and explains the slowest 1% of a selected period.
import { fetchJson } from "./api.js";
import { createElement, formatCount, formatMillis, formatPercent, formatTime, showText, updateChildren } from "./elements.js";
import { createLink, createQueryString, getParameter } from "./links.js";
import { Plot } from "./plot.js";
import { createReasonLabel, sortByOccurrence, sortByWeight, sumWeights } from "./reasons.js";

const INTERVAL_SECONDS = 10;
const RETAINED_SECONDS = 3600;

/** The causes are those of this period before the end, or around a click. */
const SELECTED_SECONDS = 30;

const MAX_CAUSE_COUNT = 4;

const charts = ["throughput-chart", "latency-chart"].map((id) => document.getElementById(id));
const rangeField = document.getElementById("range");

/** The rows of GET /v1/history, by their start. The last one is incomplete. @type {Map<number, object>} */
const intervals = new Map();

let sinceSeconds = 0;

/** @type {Map<SVGElement, Plot>} */
const plots = new Map();

/** @type {Map<string, number>} */
let workerShares = new Map();

export async function refreshHistory() {
  if (charts[0].closest("[hidden]")) return;
  const outcome = await fetchJson(`v1/history?since=${sinceSeconds}`).catch(() => null);
  if (!outcome?.rows.length) return;
  const lastStartSeconds = outcome.rows.at(-1).start_seconds;
  for (const start of intervals.keys()) if (start < lastStartSeconds - RETAINED_SECONDS || start >= sinceSeconds) intervals.delete(start);
  for (const row of outcome.rows) intervals.set(row.start_seconds, row);
  // The intervals that lack a coordinator are requested again until it answers.
  if (outcome.unreachable_coordinators.length === 0) sinceSeconds = lastStartSeconds - INTERVAL_SECONDS;
  showHistory();
}

/** Returns the share of the selected slow queries' time for which a worker was the slowest. @type {(nodeId: string) => number} */
export function getWorkerShare(nodeId) {
  return workerShares.get(nodeId) ?? 0;
}

export function showHistory() {
  rangeField.value = getParameter("range");
  if (intervals.size === 0) return;
  const endSeconds = Math.max(...intervals.keys());
  const rangeSeconds = Number(rangeField.value) || RETAINED_SECONDS;
  const period = { startSeconds: endSeconds - rangeSeconds, endSeconds };
  const listPoints = (describe) =>
    Array.from({ length: rangeSeconds / INTERVAL_SECONDS }, (_, index) => {
      const startSeconds = period.startSeconds + index * INTERVAL_SECONDS;
      return { startSeconds, endSeconds: startSeconds + INTERVAL_SECONDS, ...describe(intervals.get(startSeconds)) };
    });
  const findPeak = (points) => Math.max(...points.map((point) => point.value ?? 0));

  const rates = ["finished", "failed"].map((name) => [name, listPoints((row) => ({ value: (row?.[`${name}_count`] ?? 0) / INTERVAL_SECONDS }))]);
  const throughputPlot = new Plot(charts[0], period, findPeak(rates.flatMap(([, points]) => points)), formatCount);
  rates.forEach(([name, points], index) => throughputPlot.drawLine(index, name, points));

  const [medians, tails] = ["p50", "p99"].map((name) => listPoints((row) => ({ value: row?.[`${name}_millis`] ?? null, parts: divideLatency(row) })));
  const latencyPlot = new Plot(charts[1], period, findPeak(tails), formatMillis);
  latencyPlot.drawStacks(tails);
  latencyPlot.drawLine(0, "p50", medians);
  latencyPlot.drawLine(1, "p99, divided by its causes", []);

  const selectedEndSeconds = Number(getParameter("until")) || endSeconds + INTERVAL_SECONDS;
  const selection = { startSeconds: selectedEndSeconds - SELECTED_SECONDS, endSeconds: selectedEndSeconds };
  plots.set(charts[0], throughputPlot).set(charts[1], latencyPlot);
  for (const plot of plots.values()) plot.markPeriod(selection);
  showCauses(selection);
}

function divideLatency(row) {
  const reasons = row?.p99_millis ? row.tail.reasons : {};
  return sortByOccurrence(reasons).map(([reason, weight]) => [`reason-${reason}`, (row.p99_millis * weight) / sumWeights(reasons)]);
}

/** @param {import("./plot.js").Period} selection */
function showCauses({ startSeconds, endSeconds }) {
  const tails = [...intervals.values()].filter((row) => row.start_seconds >= startSeconds && row.start_seconds < endSeconds).map((row) => row.tail);
  const queryCount = tails.reduce((sum, tail) => sum + tail.query_count, 0);
  const computeShares = (dimension) => {
    const shares = Object.create(null);
    for (const [key, weight] of tails.flatMap((tail) => Object.entries(tail[dimension]))) shares[key] = (shares[key] ?? 0) + weight / queryCount;
    return sortByWeight(shares);
  };
  const createList = (title, shares, createLabel) =>
    createElement("div", "", createElement("div", "muted", title), ...shares.slice(0, MAX_CAUSE_COUNT).map(([key, share]) => createElement("div", "cause", createLabel(key), createElement("span", "", formatPercent(share)))));
  workerShares = new Map(computeShares("workers"));
  const [slowest] = tails.filter((tail) => tail.slowest_query_id).sort((left, right) => right.slowest_millis - left.slowest_millis);

  const isLatest = !Number(getParameter("until"));
  document.getElementById("show-latest").hidden = isLatest;
  showText("causes-period", `${formatTime(1000 * startSeconds)} to ${isLatest ? "now. Click a chart for another time" : formatTime(1000 * endSeconds)}`);
  updateChildren(
    document.getElementById("causes"),
    createList("Reason", computeShares("reasons"), (reason) => createReasonLabel(reason, "")),
    createList("Slowest worker", [...workerShares], (nodeId) => createLink("node", nodeId)),
    createList("Tenant", computeShares("tenants"), (tenant) => createLink("tenant", tenant)),
    createElement("div", "slowest", ...(slowest ? [`Slowest: ${formatMillis(slowest.slowest_millis)}, `, createLink("query", slowest.slowest_query_id)] : ["No query ended."])),
  );
}

/** @param {Record<string, string>} changes */
function changeParameters(changes) {
  history.replaceState(null, "", createQueryString(changes));
  showHistory();
}

rangeField.addEventListener("input", () => changeParameters({ range: rangeField.value }));
document.getElementById("show-latest").addEventListener("click", () => changeParameters({ until: "" }));
for (const chart of charts) {
  chart.addEventListener("click", (event) => {
    const plot = plots.get(chart);
    if (plot) changeParameters({ until: String(INTERVAL_SECONDS * Math.round((plot.findSeconds(event) + SELECTED_SECONDS / 2) / INTERVAL_SECONDS)) });
  });
}
addEventListener("resize", showHistory);
