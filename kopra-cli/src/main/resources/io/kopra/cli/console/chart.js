/** @import { Sample } from "./state.js" */
import { createElement, createSvgElement, formatNumber, formatTime } from "./dom.js";

/** @typedef {{name: string, className: string, getValue: (sample: Sample) => number | null | undefined}} Series */

const MARGIN = { top: 10, right: 4, bottom: 18, left: 36 };
const MIN_SPAN_MS = 30_000;
const TICK_INTERVALS_MS = [10_000, 15_000, 30_000, 60_000, 120_000, 300_000];
const MIN_TICK_SPACING_PIXELS = 80;
const AXIS_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

/** A line plot over time. Its legend shows the values under the pointer, or else the latest ones. */
export class Chart {
  #plot = createSvgElement("svg", { class: "plot", role: "img" });
  #legend = createElement("ul", "legend");
  #caption = createElement("span", "");
  #unit;
  #minAxisMaximum;
  /** @type {Sample[]} */
  #samples = [];
  /** @type {Series[]} */
  #series = [];
  /** @type {number | null} */
  #pointerX = null;

  /**
   * @param {Element} parent
   * @param {string} title
   * @param {string} unit
   * @param {number} minAxisMaximum
   */
  constructor(parent, title, unit, minAxisMaximum) {
    this.#unit = unit;
    this.#minAxisMaximum = minAxisMaximum;
    const heading = createElement("div", "card-title", createElement("h2", "", title), this.#caption);
    parent.append(createElement("div", "card", heading, this.#legend, this.#plot));
    this.#plot.setAttribute("aria-label", title);
    this.#plot.addEventListener("pointermove", (event) => this.#setPointer(event.clientX - this.#plot.getBoundingClientRect().left));
    this.#plot.addEventListener("pointerleave", () => this.#setPointer(null));
    new ResizeObserver(() => this.#drawChart()).observe(this.#plot);
  }

  /**
   * @param {Sample[]} samples
   * @param {Series[]} series
   */
  setData(samples, series) {
    this.#samples = samples;
    this.#series = series;
    this.#drawChart();
  }

  /** @param {number | null} pointerX */
  #setPointer(pointerX) {
    this.#pointerX = pointerX;
    this.#drawChart();
  }

  #drawChart() {
    const latestSample = this.#samples.at(-1);
    if (latestSample === undefined) {
      return;
    }
    const right = this.#plot.clientWidth - MARGIN.right;
    const bottom = this.#plot.clientHeight - MARGIN.bottom;
    const endMs = latestSample.time_ms;
    const spanMs = Math.max(MIN_SPAN_MS, endMs - this.#samples[0].time_ms);
    const values = this.#series.flatMap((series) => this.#samples.map((sample) => series.getValue(sample) ?? 0));
    const maximum = roundUpAxisMaximum(Math.max(this.#minAxisMaximum, ...values));
    /** @param {number} timeMs */
    const computeX = (timeMs) => right - ((right - MARGIN.left) * (endMs - timeMs)) / spanMs;
    /** @param {number} value */
    const computeY = (value) => bottom - ((bottom - MARGIN.top) * value) / maximum;

    const elements = [0, maximum / 2, maximum].flatMap((value) => [
      createSvgElement("line", { x1: MARGIN.left, x2: right, y1: computeY(value), y2: computeY(value) }),
      createSvgElement("text", { x: MARGIN.left - 6, y: computeY(value) + 3, "text-anchor": "end" }, AXIS_FORMAT.format(value)),
    ]);
    const tickMs = TICK_INTERVALS_MS.find((interval) => right - computeX(endMs - interval) >= MIN_TICK_SPACING_PIXELS) ?? spanMs;
    for (let timeMs = endMs - (endMs % tickMs); timeMs > endMs - spanMs; timeMs -= tickMs) {
      if (right - computeX(timeMs) > MIN_TICK_SPACING_PIXELS / 4) {
        elements.push(createSvgElement("text", { x: computeX(timeMs), y: bottom + 14, "text-anchor": "middle" }, formatTime(timeMs)));
      }
    }
    for (const series of this.#series.toReversed()) {
      for (const segment of splitAtGaps(this.#samples, series)) {
        const line = segment.map(([timeMs, value]) => `${computeX(timeMs).toFixed(1)},${computeY(value).toFixed(1)}`).join("L");
        if (this.#series.length <= 3) {
          elements.push(createSvgElement("path", { class: `area ${series.className}`, d: `M${line}V${bottom}H${computeX(segment[0][0])}` }));
        }
        elements.push(createSvgElement("path", { class: series.className, d: `M${line}h0` }));
      }
    }
    const pointerX = this.#pointerX;
    const shownSample = this.#samples.find((sample) => pointerX !== null && computeX(sample.time_ms) >= pointerX);
    if (shownSample !== undefined) {
      const x = computeX(shownSample.time_ms);
      elements.push(createSvgElement("line", { class: "cursor", x1: x, x2: x, y1: MARGIN.top, y2: bottom }));
    }
    this.#plot.replaceChildren(...elements);
    this.#caption.textContent = shownSample === undefined ? this.#unit : `${this.#unit} at ${formatTime(shownSample.time_ms)}`;
    this.#legend.replaceChildren(...this.#series.map((series) =>
      createElement("li", series.className, series.name, createElement("b", "", formatNumber(series.getValue(shownSample ?? latestSample))))));
  }
}

/** @param {number} value */
function roundUpAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([1, 1.5, 2, 3, 4, 5, 6, 8].find((factor) => factor * magnitude >= value) ?? 10);
}

/**
 * Returns the runs of consecutive samples that have a value.
 * @param {Sample[]} samples
 * @param {Series} series
 */
function splitAtGaps(samples, series) {
  /** @type {[timeMs: number, value: number][][]} */
  const segments = [[]];
  for (const sample of samples) {
    const value = series.getValue(sample);
    if (value == null) {
      segments.push([]);
    } else {
      segments[segments.length - 1].push([sample.time_ms, value]);
    }
  }
  return segments.filter((segment) => segment.length > 0);
}
