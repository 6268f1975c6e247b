// Labels the cluster's current throughput and latency, from the differences between each coordinator's counters.
import { formatCount, formatMillis } from "./elements.js";

const MIN_SAMPLE_MILLIS = 800;

/** The header reports failures once the last 5 s have at least this count and this share of them. */
const FAILURE_WINDOW_MILLIS = 5000;
const MIN_REPORTED_FAILURE_COUNT = 5;
const MIN_REPORTED_FAILURE_SHARE = 0.1;

const samples = [];
let previous = null;

export function showRates(totals, latencyBounds, activeCount) {
  const time = performance.now();
  if (previous && time - previous.time < MIN_SAMPLE_MILLIS) return;
  if (previous) {
    // A smaller count means that the coordinator restarted.
    const nodeIds = Object.keys(totals).filter((id) => totals[id].finished_count >= previous.totals[id]?.finished_count);
    const sumIncreases = (getCount) => nodeIds.reduce((sum, id) => sum + getCount(totals[id]) - getCount(previous.totals[id]), 0);
    const seconds = (time - previous.time) / 1000;
    const counts = [...latencyBounds, Infinity].map((_, index) => sumIncreases((node) => node.latency_counts[index]));
    samples.push({
      time,
      seconds,
      finished: sumIncreases((node) => node.finished_count) / seconds,
      failed: sumIncreases((node) => node.failed_count) / seconds,
      p50: estimateQuantile(counts, latencyBounds, 0.5),
      p99: estimateQuantile(counts, latencyBounds, 0.99),
    });
  }
  previous = { time, totals };
  while (samples.length > 0 && samples[0].time < time - FAILURE_WINDOW_MILLIS) samples.shift();

  const latest = samples.at(-1);
  if (latest) {
    // A hidden tab or a slow response makes a sample longer than a second.
    const period = formatPeriod(latest.seconds);
    const failures = latest.failed > 0 ? `, ${formatRate(latest.failed)} failed` : "";
    document.getElementById("throughput-value").textContent = `${period}: ${formatRate(latest.finished + latest.failed)} queries/s${failures}`;
    const activity = activeCount > 0 ? `, ${formatCount(activeCount)} queued or running` : "";
    document.getElementById("latency-value").textContent =
      latest.p50 !== null
        ? `${period}, estimated: p50 ${formatMillis(latest.p50)}, p99 ${formatMillis(latest.p99)}`
        : latest.failed > 0
          ? `none succeeded${activity}`
          : activeCount > 0
            ? `none ended${activity}`
            : "idle";
  }
}

/** Returns the header's text about frequent failures in the latest samples, if there are any. @type {() => string[]} */
export function describeFailures() {
  const recentSamples = samples.filter((sample) => sample.time > samples.at(-1).time - FAILURE_WINDOW_MILLIS);
  const sumSamples = (getValue) => recentSamples.reduce((sum, sample) => sum + getValue(sample), 0);
  const failedCount = Math.round(sumSamples((sample) => sample.failed * sample.seconds));
  const endedCount = failedCount + sumSamples((sample) => sample.finished * sample.seconds);
  if (failedCount < Math.max(MIN_REPORTED_FAILURE_COUNT, MIN_REPORTED_FAILURE_SHARE * endedCount)) return [];
  return [`${formatCount(failedCount)} of ${formatCount(endedCount)} queries failed in the ${formatPeriod(sumSamples((sample) => sample.seconds))}`];
}

/** @type {(seconds: number) => string} */
function formatPeriod(seconds) {
  return Math.round(seconds) === 1 ? "last second" : `last ${formatCount(seconds)} s`;
}

/** A positive rate is never shown as 0. @type {(rate: number) => string} */
function formatRate(rate) {
  return rate < 1 ? String(Number(rate.toPrecision(1))) : formatCount(rate);
}

/** Interpolates within the histogram bucket that holds the quantile. Null if there is no query. */
function estimateQuantile(counts, bounds, quantile) {
  let rank = quantile * counts.reduce((sum, count) => sum + count, 0);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const lower = bounds[index - 1] ?? 0;
      return 1000 * (lower + (((bounds[index] ?? lower) - lower) * rank) / count);
    }
    rank -= count;
  }
  return null;
}
