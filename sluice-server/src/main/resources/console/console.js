// Polls the coordinator, and keeps the page and its URL consistent.
import { fetchJson } from "./api.js";
import { showCluster, showHealth } from "./cluster.js";
import { startEditor } from "./editor.js";
import { formatTime, showText } from "./elements.js";
import { refreshHistory, showHistory } from "./history.js";
import { createQueryString, getParameter } from "./links.js";
import { showQueries } from "./queries.js";
import { showRates } from "./rates.js";
import { refreshShapes } from "./shapes.js";
import { refreshDetail } from "./stages.js";

const REFRESH_INTERVAL_MILLIS = 1000;
const SUMMARY_REFRESH_INTERVAL_MILLIS = 5000;
const TYPING_DELAY_MILLIS = 200;

const form = document.getElementById("filters");
const nodeField = document.getElementById("node-filter");
const main = document.querySelector("main");

let latestRequestId = 0;
let shownFilter = "";
let updateTime = Date.now();
let typingTimer = 0;

/** Further requests would each make the browser ask for a password. */
let isSignedOut = false;

async function refreshStatus() {
  const requestId = ++latestRequestId;
  const filter = new URLSearchParams(new FormData(form)).toString();
  const outcome = await fetchJson(`v1/status?${filter}`).catch((error) => error);
  if (requestId !== latestRequestId) return;
  main.classList.toggle("stale", outcome instanceof Error);
  if (outcome instanceof Error) {
    isSignedOut = outcome.cause === 401;
    showHealth(`${outcome.message}. The page shows the state at ${formatTime(updateTime)} UTC.`, true);
    return;
  }
  updateTime = Date.now();
  showText("identity", `${outcome.user} through ${outcome.node_id}`);
  for (const section of document.querySelectorAll("[data-cluster-wide]")) section.hidden = !outcome.totals;
  if (outcome.totals) showRates(outcome.coordinator_totals, outcome.latency_bounds, outcome.running_count);
  showCluster(outcome);
  showQueries(outcome, filter !== shownFilter);
  shownFilter = filter;
}

/** @type {(refresh: () => Promise<void>, intervalMillis?: number) => Promise<void>} */
async function refreshRepeatedly(refresh, intervalMillis = REFRESH_INTERVAL_MILLIS) {
  try {
    if (!document.hidden && !isSignedOut) await refresh();
  } finally {
    setTimeout(refreshRepeatedly, intervalMillis, refresh, intervalMillis);
  }
}

function loadFilters() {
  for (const field of form.elements) field.value = getParameter(field.name);
  nodeField.value = getParameter("node");
}

function applyUrl() {
  loadFilters();
  refreshStatus();
  refreshDetail();
  refreshShapes();
  showHistory();
}

form.addEventListener("submit", (event) => event.preventDefault());
form.addEventListener("input", () => {
  history.replaceState(null, "", createQueryString(Object.fromEntries(new FormData(form))));
  clearTimeout(typingTimer);
  typingTimer = setTimeout(refreshStatus, TYPING_DELAY_MILLIS);
});
nodeField.addEventListener("input", () => {
  history.replaceState(null, "", createQueryString({ node: nodeField.value }));
  clearTimeout(typingTimer);
  typingTimer = setTimeout(refreshStatus, TYPING_DELAY_MILLIS);
});
main.addEventListener("click", (event) => {
  if (!event.target.matches("a[data-parameter]") || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  history.pushState(null, "", createQueryString({ [event.target.dataset.parameter]: event.target.textContent }));
  applyUrl();
  if (event.target.dataset.parameter === "node") document.getElementById("nodes").scrollIntoView({ block: "nearest" });
});
addEventListener("popstate", applyUrl);
startEditor((queryId) => {
  history.replaceState(null, "", createQueryString({ query: queryId }));
  refreshDetail();
});
loadFilters();
refreshRepeatedly(refreshDetail);
// The status tells whether the user may see the history.
await refreshRepeatedly(refreshStatus);
refreshRepeatedly(refreshHistory, SUMMARY_REFRESH_INTERVAL_MILLIS);
refreshRepeatedly(refreshShapes, SUMMARY_REFRESH_INTERVAL_MILLIS);
