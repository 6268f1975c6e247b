// Derives rates from the counters of nodes.

/** Counters change with a node's heartbeats, so a rate needs several of them. */
const WINDOW_MILLIS = 5000;

/** An older sample is from before an outage or a time in which the tab was hidden. */
const MAX_SAMPLE_AGE_MILLIS = 2 * WINDOW_MILLIS;

export class CounterRates {
  #counters;

  /** @type {{time: number, nodesById: Map<string, object>}[]} */
  #samples = [];

  /** @param {string[]} counters the fields of a node that only grow while it runs */
  constructor(counters) {
    this.#counters = counters;
  }

  /**
   * Returns copies of `nodes` with `rates`, the growth of each counter in a second. A new or restarted node has none.
   * @param {object[]} nodes
   */
  addRates(nodes) {
    const time = performance.now();
    this.#samples = this.#samples.filter((sample) => time - sample.time <= MAX_SAMPLE_AGE_MILLIS);
    while (this.#samples.length > 1 && time - this.#samples[1].time >= WINDOW_MILLIS) this.#samples.shift();
    const oldest = this.#samples[0];
    this.#samples.push({ time, nodesById: new Map(nodes.map((node) => [node.node_id, node])) });
    return nodes.map((node) => {
      const previous = oldest?.nodesById.get(node.node_id);
      if (!previous || previous.cpu_millis > node.cpu_millis) return node;
      const computeRate = (counter) => (1000 * Math.max(0, node[counter] - previous[counter])) / (time - oldest.time);
      return { ...node, rates: Object.fromEntries(this.#counters.map((counter) => [counter, computeRate(counter)])) };
    });
  }
}
