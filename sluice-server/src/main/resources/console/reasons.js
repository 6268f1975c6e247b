// Names, explains and draws the reasons for which a query spends time.
import { createElement, formatPercent } from "./elements.js";

/** In the order in which a query meets them. The class `reason-NAME` has the color. */
const DESCRIPTIONS = {
  catalog: "waiting for a newer snapshot of the tables",
  planning: "planning on the coordinator",
  queue: "waiting for admission, a tenant's slot or any worker",
  retry: "earlier attempts, on a worker that failed or was overtaken",
  network: "messages to and from a worker, or a paused process",
  setup: "compiling the plan and creating instances",
  run_queue: "waiting for a compute thread of a busy worker",
  computing: "running operators",
  descheduled: "without a core: other processes, garbage collection or a pause",
  storage: "reading data that was not in memory",
  spill: "writing and reading spill files",
  memory: "waiting for memory",
  credit: "waiting for credit to send to the next stage",
  exchange_input: "waiting for rows from another stage",
  local_input: "waiting for another instance on the worker",
  partial_result: "waiting for another query's partial result",
  execution: "on workers, without further detail",
  client: "waiting for the client to read the result",
};

/** @typedef {Record<string, number>} Weights */

/** @type {(reason: string) => string} */
export function formatReason(reason) {
  return reason.replaceAll("_", " ");
}

/** @type {(weights: Weights) => number} */
export function sumWeights(weights) {
  return Object.values(weights).reduce((sum, weight) => sum + weight, 0);
}

/** @type {(weights: Weights) => [string, number][]} */
export function sortByWeight(weights) {
  return Object.entries(weights).sort((left, right) => right[1] - left[1]);
}

/** @type {(weights: Weights) => [string, number][]} */
export function sortByOccurrence(weights) {
  return Object.keys(DESCRIPTIONS).filter((reason) => weights[reason] > 0).map((reason) => [reason, weights[reason]]);
}

/** Creates a reason's color and name, followed by `text`. @type {(reason: string, text: string) => HTMLElement} */
export function createReasonLabel(reason, text) {
  const label = createElement("span", "reason", createElement("i", `reason-${reason}`), `${formatReason(reason)} ${text}`);
  return Object.assign(label, { title: DESCRIPTIONS[reason] ?? "" });
}

/** Labels the largest reason with its share. @type {(weights: Weights) => HTMLElement | string} */
export function createMainReason(weights) {
  const [largest] = sortByWeight(weights);
  return largest ? createReasonLabel(largest[0], formatPercent(largest[1] / sumWeights(weights))) : "";
}

/**
 * Creates a bar whose whole width stands for `total`, with a segment for each reason from `offset` on.
 * @type {(weights: Weights, total: number, formatWeight: (weight: number) => string, offset?: number) => HTMLElement}
 */
export function createReasonBar(weights, total, formatWeight, offset = 0) {
  const createSegment = (className, weight, title) => {
    const segment = Object.assign(createElement("i", className), { title });
    segment.style.width = `${((100 * weight) / total).toFixed(2)}%`;
    return segment;
  };
  const segments = sortByOccurrence(weights).map(([reason, weight]) =>
    createSegment(`reason-${reason}`, weight, `${formatReason(reason)} ${formatWeight(weight)}: ${DESCRIPTIONS[reason]}`),
  );
  return createElement("span", "bar", createSegment("", offset, ""), ...segments);
}
