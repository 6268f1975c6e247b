// Draws series over time into an SVG element.
import { formatTime } from "./elements.js";

const MARGIN = { left: 52, right: 8, top: 16, bottom: 18 };

function createShape(tagName, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return shape;
}

/** @typedef {{startSeconds: number, endSeconds: number}} Period */

export class Plot {
  #svg;
  #period;
  #maximum;
  #right;
  #bottom;

  /**
   * Replaces the content of `svg` with axes for `period` and for values up to `peak`.
   * @param {SVGElement} svg
   * @param {Period} period
   * @param {number} peak
   * @param {(value: number) => string} formatValue
   */
  constructor(svg, period, peak, formatValue) {
    const magnitude = 10 ** Math.floor(Math.log10(Math.max(2, peak)));
    this.#svg = svg;
    this.#period = period;
    this.#maximum = magnitude * [1, 2, 4, 6, 10].find((factor) => factor * magnitude >= Math.max(2, peak));
    this.#right = svg.clientWidth - MARGIN.right;
    this.#bottom = svg.clientHeight - MARGIN.bottom;
    svg.replaceChildren(
      ...[0, this.#maximum / 2, this.#maximum].flatMap((value) => [
        createShape("line", { x1: MARGIN.left, x2: this.#right, y1: this.#getY(value), y2: this.#getY(value) }),
        createShape("text", { x: MARGIN.left - 6, y: this.#getY(value) + 4, "text-anchor": "end" }, formatValue(value)),
      ]),
      ...["start", "middle", "end"].map((anchor, index) => {
        const seconds = period.startSeconds + (index * (period.endSeconds - period.startSeconds)) / 2;
        return createShape("text", { x: this.#getX(seconds), y: this.#bottom + 14, "text-anchor": anchor }, formatTime(1000 * seconds));
      }),
    );
  }

  /** Returns the time under the pointer. @param {MouseEvent} event */
  findSeconds(event) {
    const share = (event.clientX - this.#svg.getBoundingClientRect().left - MARGIN.left) / (this.#right - MARGIN.left);
    return this.#period.startSeconds + Math.min(1, Math.max(0, share)) * (this.#period.endSeconds - this.#period.startSeconds);
  }

  /** Draws a step for each point, and a gap for a null value. @type {(index: number, name: string, points: (Period & {value: number | null})[]) => void} */
  drawLine(index, name, points) {
    const steps = points.map(({ startSeconds, endSeconds, value }, pointIndex) => {
      const command = (points[pointIndex - 1]?.value ?? null) === null ? "M" : "L";
      return value === null ? "" : `${command}${this.#getX(startSeconds)},${this.#getY(value)}H${this.#getX(endSeconds)}`;
    });
    this.#svg.append(
      createShape("path", { class: `series series-${index}`, d: steps.join("") }),
      createShape("text", { class: `series-${index}`, x: MARGIN.left + 60 * index, y: 10 }, name),
    );
  }

  /** Draws a column for each point, divided into its `parts`: a class name and a value. @param {(Period & {parts: [string, number][]})[]} points */
  drawStacks(points) {
    const outlines = new Map();
    for (const { startSeconds, endSeconds, parts } of points) {
      let sum = 0;
      for (const [className, value] of parts) {
        const outline = `M${this.#getX(startSeconds)},${this.#getY(sum)}H${this.#getX(endSeconds)}V${this.#getY((sum += value))}H${this.#getX(startSeconds)}Z`;
        outlines.set(className, (outlines.get(className) ?? "") + outline);
      }
    }
    for (const [className, outline] of outlines) this.#svg.append(createShape("path", { class: className, d: outline }));
  }

  /** @param {Period} period */
  markPeriod({ startSeconds, endSeconds }) {
    const x = this.#getX(startSeconds);
    this.#svg.append(createShape("rect", { class: "mark", x, y: MARGIN.top, width: this.#getX(endSeconds) - x, height: this.#bottom - MARGIN.top }));
  }

  #getX(seconds) {
    const share = (seconds - this.#period.startSeconds) / (this.#period.endSeconds - this.#period.startSeconds);
    return MARGIN.left + Math.min(1, Math.max(0, share)) * (this.#right - MARGIN.left);
  }

  #getY(value) {
    return this.#bottom - (value / this.#maximum) * (this.#bottom - MARGIN.top);
  }
}
