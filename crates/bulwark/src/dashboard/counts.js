// Counts the events of a period. After an outage or a pause, their times are known only within bounds.

import { sumValues } from "./elements.js";

export const WINDOW_MS = 60_000;
/** Longer than the server takes to pass over one agent that does not answer. */
export const MAX_STATUS_AGE_MS = 5000;
export const REFUSALS = ["overloaded", "contributor_failed", "policy_unavailable", "unknown"];
const REPORTED_OUTCOMES = ["incomplete", ...REFUSALS];

/** Returns whether the `outcome` events of `interval` were counted late, and can precede `startMs`. */
export function canPrecede(interval, outcome, startMs) {
  const earliestMs = REPORTED_OUTCOMES.includes(outcome) ? (interval.reports_start_ms ?? -Infinity) : interval.start_ms;
  return earliestMs < Math.min(startMs, interval.end_ms - MAX_STATUS_AGE_MS);
}

/**
 * Returns the least and the most events of `outcomes` from `startMs` on. `getWeight` gives the part that counts
 * of an interval whose times are known.
 */
export function countEvents(intervals, outcomes, startMs, getWeight = () => 1) {
  const recentIntervals = intervals.filter(({ end_ms }) => end_ms > startMs);
  return [0, 1].map((uncertainWeight) =>
    sumValues(recentIntervals, (interval) =>
      sumValues(outcomes, (name) => interval.counts[name] * (canPrecede(interval, name, startMs) ? uncertainWeight : getWeight(interval))),
    ),
  );
}

/** Returns the part of `interval` that lies between `startMs` and `endMs`. */
export function computeOverlap({ start_ms, end_ms }, startMs, endMs) {
  const overlapMs = Math.min(end_ms, endMs) - Math.max(start_ms, startMs);
  return overlapMs > 0 ? overlapMs / (end_ms - start_ms) : 0;
}

/** Returns one value if both bounds have the same text, and otherwise a range. */
export const formatBounds = (bounds, formatValue) => [...new Set(bounds.map((bound) => formatValue(bound)))].join("–");
