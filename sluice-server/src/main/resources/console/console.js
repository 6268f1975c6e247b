// Polls the coordinator, and keeps the page and its URL consistent.
import { fetchJson } from "./api.js";
import { updateCharts } from "./charts.js";
import { showCluster, showHealth } from "./cluster.js";
import { startEditor } from "./editor.js";
import { formatTime, showText } from "./elements.js";
import { createQueryString, getParameter } from "./links.js";
import { showQueries } from "./queries.js";
import { refreshDetail } from "./stages.js";

const REFRESH_INTERVAL_MILLIS = 1000;
const TYPING_DELAY_MILLIS = 200;

const form = document.getElementById("filters");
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
  if (outcome.totals) updateCharts(outcome.coordinator_totals, outcome.latency_bounds, outcome.running_count);
  showCluster(outcome);
  showQueries(outcome, filter !== shownFilter);
  shownFilter = filter;
}

/** @param {() => Promise<void>} refresh */
async function refreshRepeatedly(refresh) {
  try {
    if (!document.hidden && !isSignedOut) await refresh();
  } finally {
    setTimeout(refreshRepeatedly, REFRESH_INTERVAL_MILLIS, refresh);
  }
}

function loadFilters() {
  for (const field of form.elements) field.value = getParameter(field.name);
}

function applyUrl() {
  loadFilters();
  refreshStatus();
  refreshDetail();
}

form.addEventListener("submit", (event) => event.preventDefault());
form.addEventListener("input", () => {
  history.replaceState(null, "", createQueryString(Object.fromEntries(new FormData(form))));
  clearTimeout(typingTimer);
  typingTimer = setTimeout(refreshStatus, TYPING_DELAY_MILLIS);
});
main.addEventListener("click", (event) => {
  if (!event.target.matches("a[data-parameter]") || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  history.pushState(null, "", createQueryString({ [event.target.dataset.parameter]: event.target.textContent }));
  applyUrl();
});
addEventListener("popstate", applyUrl);
startEditor((queryId) => {
  history.replaceState(null, "", createQueryString({ query: queryId }));
  refreshDetail();
});
loadFilters();
refreshRepeatedly(refreshStatus);
refreshRepeatedly(refreshDetail);
