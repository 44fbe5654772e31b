// Draws the charts in CSS pixels, so that labels keep their size at any width.

import { WINDOW_MS, computeOverlap, countEvents } from "./counts.js";
import { createShape, formatCompact, formatDuration, replaceContent, sumValues } from "./elements.js";

const BAR_COUNT = 30;
const DEFAULT_TIMEOUT_MS = 3000;
const MARGIN = { left: 40, top: 10, right: 16, bottom: 22 };

/** A bar chart whose values reach `maxValue`. Horizontal positions are fractions of its width. */
class Chart {
  constructor(id, maxValue) {
    const { width, height } = document.getElementById(id).getBoundingClientRect();
    const unit = 10 ** Math.floor(Math.log10(Math.max(1, maxValue / 4)));
    const step = unit * [1, 2, 5, 10].find((factor) => 4 * unit * factor >= maxValue);
    const stepCount = Math.max(1, Math.ceil(maxValue / step));
    this.getX = (fraction) => MARGIN.left + (width - MARGIN.left - MARGIN.right) * fraction;
    this.getY = (value) => MARGIN.top + (height - MARGIN.top - MARGIN.bottom) * (1 - value / (stepCount * step));
    this.shapes = Array.from({ length: stepCount + 1 }, (_, index) => index * step).flatMap((value) => [
      createShape("line", { x1: this.getX(0), x2: this.getX(1), y1: this.getY(value), y2: this.getY(value) }),
      createShape("text", { x: MARGIN.left - 6, y: this.getY(value) + 4, "text-anchor": "end" }, formatCompact(value)),
    ]);
  }

  addLabel(fraction, text) {
    this.shapes.push(createShape("text", { x: this.getX(fraction), y: this.getY(0) + 16, "text-anchor": "middle" }, text));
  }

  addBar(className, startFraction, endFraction, bottom, top) {
    if (top === bottom) return;
    const [x, y] = [this.getX(startFraction), this.getY(top)];
    const width = Math.max(1, this.getX(endFraction) - x - 1.5);
    this.shapes.push(createShape("rect", { class: className, x, y, width, height: this.getY(bottom) - y }));
  }
}

/** `series` maps a class to its outcomes. A bar omits the events that can precede it. */
export function renderRateChart(intervals, series, endMs) {
  const getTime = (index) => endMs - WINDOW_MS * (1 - index / BAR_COUNT);
  const bars = Array.from({ length: BAR_COUNT }, (_, index) => {
    const getWeight = (interval) => computeOverlap(interval, getTime(index), getTime(index + 1));
    const counts = Object.values(series).map((outcomes) => countEvents(intervals, outcomes, getTime(index), getWeight)[0]);
    return counts.map((count) => (1000 * count * BAR_COUNT) / WINDOW_MS);
  });
  const chart = new Chart("rate-chart", Math.max(...bars.map((rates) => sumValues(rates, Number))));
  bars.forEach((rates, index) => {
    let bottom = 0;
    Object.keys(series).forEach((className, seriesIndex) => {
      chart.addBar(className, index / BAR_COUNT, (index + 1) / BAR_COUNT, bottom, bottom + rates[seriesIndex]);
      bottom += rates[seriesIndex];
    });
  });
  ["−60 s", "−30 s", "0 s"].forEach((text, index) => chart.addLabel(index / 2, text));
  replaceContent("rate-chart", ...chart.shapes);
}

export function renderLatencyChart(histogram) {
  const chart = new Chart("latency-chart", Math.max(...histogram));
  // Bucket i ends at 2^i ms.
  const getFraction = (exponent) => (exponent + 1) / histogram.length;
  histogram.forEach((count, bucket) => chart.addBar("good", getFraction(bucket - 1), getFraction(bucket), 0, count));
  for (const milliseconds of [1, 10, 100, 1000, 10_000]) {
    chart.addLabel(getFraction(Math.log2(milliseconds)), formatDuration(milliseconds));
  }
  const x = chart.getX(getFraction(Math.log2(DEFAULT_TIMEOUT_MS)));
  replaceContent(
    "latency-chart",
    ...chart.shapes,
    createShape("line", { class: "bad", x1: x, x2: x, y1: MARGIN.top, y2: chart.getY(0) }),
    createShape("text", { class: "bad", x: x + 6, y: MARGIN.top + 14 }, formatDuration(DEFAULT_TIMEOUT_MS)),
  );
}
