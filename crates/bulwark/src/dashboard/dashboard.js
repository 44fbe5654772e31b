// Polls status.json, and renders it.

import { renderLatencyChart, renderRateChart } from "./charts.js";
import { MAX_STATUS_AGE_MS, REFUSALS, WINDOW_MS, canPrecede, computeOverlap, countEvents, formatBounds } from "./counts.js";
import { createElement, formatCompact, formatDecimal, formatDuration, formatInteger, replaceContent, sumValues } from "./elements.js";
import { assessHealth } from "./health.js";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 3000;
const RATE_WINDOW_MS = 10_000;
const BUCKET_COUNT = 17;

const OUTCOME_LABELS = {
  succeeded: "Verdict",
  incomplete: "Accepted without a bank",
  failed: "Failed",
  expired: "Expired",
  overloaded: "429 overloaded",
  contributor_failed: "424 contributor failed",
  policy_unavailable: "422 policy not approved",
  unknown: "503 unavailable",
};
const MISSES = ["failed", "expired"];
const STATE_CLASSES = {
  up: "good",
  available: "good",
  leader: "leader",
  coordinator: "leader",
  slow: "warning",
  waiting: "warning",
  recovering: "warning",
  "no stock": "warning",
  "not started": "warning",
  down: "bad",
  failing: "bad",
  unavailable: "bad",
};

/** When the shown status was current, by the browser's clock. */
let statusTime = null;

const countRecent = ({ intervals, status_time_ms }, outcomes) => countEvents(intervals, outcomes, status_time_ms - WINDOW_MS);

/** Names the period of the recent figures, which is shorter than a minute after the dashboard's start. */
function describeWindow({ intervals, status_time_ms }) {
  const durationMs = status_time_ms - Math.min(status_time_ms, ...intervals.map(({ start_ms }) => start_ms));
  return durationMs < WINDOW_MS - MAX_STATUS_AGE_MS ? `last ${Math.floor(durationMs / 1000)} s` : "last minute";
}

function renderOnTime(history, { shards, banks, awaitsReports }) {
  const [minSucceeded, maxSucceeded] = countRecent(history, ["succeeded"]);
  const [minLost, maxLost] = countRecent(history, [...REFUSALS, ...MISSES]);
  const bounds = [maxLost ? (10_000 * minSucceeded) / (minSucceeded + maxLost) : 10_000, maxSucceeded && (10_000 * maxSucceeded) / (maxSucceeded + minLost)];
  // Rounded down, so that one miss never shows as 100%.
  let value = maxSucceeded + maxLost ? `${formatBounds(bounds, (bound) => Math.floor(bound) / 100)}%` : "–";
  let note = `of all checks, ${describeWindow(history)}`;
  if (shards.some((shard) => !shard.isServing)) [value, note] = ["Unknown", "a shard counts no checks"];
  else if (banks.some((bank) => bank.isDown)) [value, note] = ["Unknown", "a bank's requests reach no agent"];
  else if (awaitsReports) [value, note] = ["Unknown", "an agent has not reported"];
  replaceContent("on-time", value);
  replaceContent("on-time-note", note);
}

function renderFigures(history, histogram, health) {
  const { intervals, samples, status_time_ms: endMs } = history;
  const startMs = endMs - RATE_WINDOW_MS;
  const durationMs = Math.min(RATE_WINDOW_MS, endMs - Math.min(...intervals.map(({ start_ms }) => start_ms)));
  const isCounting = health.shards.every((shard) => shard.isServing) && !health.awaitsReports;
  const formatRate = (outcomes) => {
    const counts = countEvents(intervals, outcomes, startMs, (interval) => computeOverlap(interval, startMs, endMs));
    return formatBounds(counts, (count) => formatDecimal(count && (1000 * count) / durationMs));
  };
  const succeededCount = sumValues(histogram, Number);
  let cumulativeCount = 0;
  const bucket = histogram.findIndex((count) => (cumulativeCount += count) >= 0.99 * succeededCount);
  renderOnTime(history, health);
  for (const label of document.querySelectorAll(".window")) label.textContent = describeWindow(history);
  replaceContent("goodput", formatRate(["succeeded"]));
  replaceContent("refused", isCounting ? formatRate(REFUSALS) : "Unknown");
  replaceContent("latency", health.isTotalOutage ? "Unknown" : succeededCount ? `< ${formatDuration(2 ** bucket)}` : "–");
  replaceContent("verdicts", formatInteger(sumValues(Object.values(samples), ({ directory }) => directory.totals.succeeded_count)));
}

function buildOutcomeRow([name, label], history) {
  return createElement(
    "tr",
    {},
    createElement("th", { scope: "row" }, label),
    createElement("td", { id: `recent-${name}` }, formatBounds(countRecent(history, [name]), formatInteger)),
    createElement("td", { id: `total-${name}` }, formatInteger(history.totals[name] ?? 0)),
  );
}

function buildProcessList(processes) {
  const items = processes.map(({ name, state }) =>
    createElement("li", { class: STATE_CLASSES[state] ?? "muted", title: name }, createElement("span", {}, name), " ", createElement("b", {}, state)),
  );
  return createElement("ul", { class: "processes" }, ...items);
}

function buildCard(title, state, className, processes, lines) {
  return createElement(
    "article",
    { "aria-label": title },
    createElement("h3", {}, title, " ", createElement("b", { class: className ?? "muted" }, state)),
    buildProcessList(processes),
    ...lines.map((line) => createElement("p", {}, line)),
  );
}

function buildShardCard({ id, replicas, isServing, lastDirectory }) {
  const lines = [];
  if (lastDirectory) {
    const { leader, totals } = lastDirectory;
    const counts = ["admitted", "succeeded", "failed", "expired"].map((name) => `${formatInteger(totals[`${name}_count`])} ${name}`);
    lines.push(`${isServing ? "Term" : "Stale, from term"} ${leader.term}: ${counts.join(", ")}`);
  }
  return buildCard(`Shard ${id}`, isServing ? "serving" : "no quorum", isServing ? "good" : "bad", replicas, lines);
}

function buildGroupCard({ id, state, members, guests, report }, { block_triple_count, agent_view }) {
  let lines = ["No current report"];
  if (report) {
    const { stock_block_count, leased_count, queued_count } = report;
    const { check_block_count } = agent_view;
    const checks = check_block_count ? `, for ${formatInteger(Math.floor(stock_block_count / check_block_count))} checks` : "";
    lines = [`${formatCompact(stock_block_count * block_triple_count)} triples${checks}`, `${leased_count} running, ${queued_count} queued`];
  }
  if (guests.length) lines.push(`Guests: ${guests.join(", ")}`);
  return buildCard(`Group ${id}`, state, STATE_CLASSES[state], members, lines);
}

/** Describes the checks of the last minute that got no complete verdict, whatever the processes' state. */
function* describeLosses(history) {
  const counts = ["incomplete", ...MISSES, ...REFUSALS].map((name) => [OUTCOME_LABELS[name], countRecent(history, [name])]);
  const texts = counts.filter(([, bounds]) => bounds[1] > 0).map(([label, bounds]) => `${label.toLowerCase()}: ${formatBounds(bounds, formatInteger)}`);
  if (texts.length) yield ["warning", `In the last minute, ${texts.join("; ")}`];
}

function renderProblems(problems) {
  replaceContent("problems", ...problems.map(([className, text]) => createElement("p", { class: className }, text)));
}

function renderHistory(history) {
  const { intervals, status } = history;
  const health = assessHealth(history);
  const recentIntervals = intervals.filter((interval) => !canPrecede(interval, "succeeded", history.status_time_ms - WINDOW_MS));
  const histogram = Array.from({ length: BUCKET_COUNT }, (_, bucket) =>
    sumValues(recentIntervals, (interval) => interval.latency_histogram[bucket]),
  );
  renderFigures(history, histogram, health);
  renderRateChart(intervals, { good: ["succeeded"], warning: REFUSALS, bad: MISSES }, history.status_time_ms);
  renderLatencyChart(histogram);
  replaceContent("outcomes", ...Object.entries(OUTCOME_LABELS).map((entry) => buildOutcomeRow(entry, history)));
  const spareCards = health.spares.length ? [buildCard("Spares", "", null, health.spares, [])] : [];
  const groupCards = health.groups.map((group) => buildGroupCard(group, status));
  replaceContent("cards", ...health.shards.map(buildShardCard), ...groupCards, ...spareCards);
  replaceContent("agents", buildProcessList(health.banks.flatMap((bank) => bank.agents)));
  const isCounting = health.shards.every((shard) => shard.isServing);
  document.querySelector("main").className = isCounting ? "" : "incomplete";
  const problems = health.problems.length ? health.problems : [["good", "No agent, replica or worker is down."]];
  return [...problems, ...describeLosses(history)];
}

function markStale(cause) {
  const age = statusTime ? ` The figures are from ${statusTime.toLocaleTimeString()}.` : "";
  renderProblems([["bad", `No current status: ${cause}.${age}`]]);
  for (const id of ["goodput", "on-time", "latency", "refused"]) replaceContent(id, "Unknown");
  replaceContent("on-time-note", "no current status");
  document.querySelector("main").className = "stale";
}

async function pollStatus() {
  try {
    const response = await fetch("status.json", { cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    const { time_ms, history } = await response.json();
    const ageMs = time_ms - history.status_time_ms;
    const problems = history.status && renderHistory(history);
    if (history.status) statusTime = new Date(Date.now() - ageMs);
    if (history.status && ageMs <= MAX_STATUS_AGE_MS) renderProblems(problems);
    else markStale(history.error ?? "the agent has not answered yet");
  } catch (error) {
    markStale(`the dashboard's server gives no answer (${error.message})`);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

pollStatus();
