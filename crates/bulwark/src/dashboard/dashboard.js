// Polls status.json, whose counters are totals, and draws their differences.

const POLL_INTERVAL_MS = 1000;
const WINDOW_MS = 60_000;
const RATE_WINDOW_MS = 10_000;
const DEFAULT_TIMEOUT_MS = 3000;
const BUCKET_COUNT = 17;
const REPLICA_COUNT = 5;
const PLOT = { left: 44, top: 10, width: 544, height: 158 };

const integerFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const compactFormat = new Intl.NumberFormat("en", { notation: "compact" });
const rateFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });

/** The counts of each poll in the last WINDOW_MS, oldest first. */
let intervals = [];
/** The newest totals of each shard, kept while the shard has no leader. */
const shardTotals = new Map();
let previousPollTime = null;

const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
const formatDuration = (milliseconds) =>
  milliseconds < 1000 ? `${milliseconds} ms` : `${rateFormat.format(milliseconds / 1000)} s`;

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

const createElement = (tag, attributes, ...children) =>
  fillElement(document.createElement(tag), attributes, children);
const createShape = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
const replaceContent = (id, ...children) => document.getElementById(id).replaceChildren(...children);

function recordInterval(shards, time) {
  const histogram = new Array(BUCKET_COUNT).fill(0);
  const interval = { start: previousPollTime, end: time, succeeded: 0, refused: 0, missed: 0, histogram };
  for (const [shard, directory] of shards) {
    if (!directory) continue;
    const { totals } = directory;
    const previous = shardTotals.get(shard) ?? totals;
    // A new leader counts refusals from zero.
    const getIncrease = (name) => Math.max(0, totals[name] - previous[name]);
    interval.succeeded += getIncrease("succeeded_count");
    interval.refused += getIncrease("refused_count");
    interval.missed += getIncrease("expired_count") + getIncrease("failed_count");
    totals.latency_histogram.forEach((count, bucket) => {
      histogram[bucket] += Math.max(0, count - previous.latency_histogram[bucket]);
    });
    shardTotals.set(shard, totals);
  }
  if (previousPollTime !== null) intervals.push(interval);
  intervals = intervals.filter(({ end }) => end > time - WINDOW_MS);
  previousPollTime = time;
}

function computeRate(selectedIntervals, name) {
  const durationMs = sumValues(selectedIntervals, ({ start, end }) => end - start);
  return durationMs && (1000 * sumValues(selectedIntervals, (interval) => interval[name])) / durationMs;
}

function renderFigures(histogram, time) {
  const recent = intervals.filter(({ end }) => end > time - RATE_WINDOW_MS);
  const succeededCount = sumValues(intervals, ({ succeeded }) => succeeded);
  const decidedCount = succeededCount + sumValues(intervals, ({ missed }) => missed);
  let cumulativeCount = 0;
  const bucket = histogram.findIndex((count) => (cumulativeCount += count) >= 0.99 * succeededCount);
  // Rounded down, so that one miss never shows as 100%.
  const percentage = Math.floor((10_000 * succeededCount) / decidedCount) / 100;
  replaceContent("goodput", rateFormat.format(computeRate(recent, "succeeded")));
  replaceContent("refused", rateFormat.format(computeRate(recent, "refused")));
  replaceContent("on-time", decidedCount ? `${percentage}%` : "–");
  replaceContent("latency", succeededCount ? `< ${formatDuration(2 ** bucket)}` : "–");
  const totalCount = sumValues([...shardTotals.values()], (totals) => totals.succeeded_count);
  replaceContent("verdicts", integerFormat.format(totalCount));
}

const getPlotX = (fraction) => PLOT.left + PLOT.width * fraction;

/** Returns the grid of a chart whose values reach `maxValue`, and the function from value to y. */
function buildAxis(maxValue) {
  const unit = 10 ** Math.floor(Math.log10(Math.max(1, maxValue / 4)));
  const step = unit * [1, 2, 5, 10].find((factor) => 4 * unit * factor >= maxValue);
  const stepCount = Math.max(1, Math.ceil(maxValue / step));
  const getY = (value) => PLOT.top + PLOT.height * (1 - value / (stepCount * step));
  const shapes = Array.from({ length: stepCount + 1 }, (_, index) => index * step).flatMap((value) => [
    createShape("line", { x1: getPlotX(0), x2: getPlotX(1), y1: getY(value), y2: getY(value) }),
    createShape("text", { x: PLOT.left - 6, y: getY(value) + 4, "text-anchor": "end" }, compactFormat.format(value)),
  ]);
  return { shapes, getY };
}

const buildTickLabel = (fraction, text) =>
  createShape("text", { x: getPlotX(fraction), y: PLOT.top + PLOT.height + 16, "text-anchor": "middle" }, text);

function buildBar(className, startFraction, endFraction, topY, bottomY) {
  const width = Math.max(1, PLOT.width * (endFraction - startFraction) - 1.5);
  return createShape("rect", { class: className, x: getPlotX(startFraction), y: topY, width, height: bottomY - topY });
}

function renderRateChart(time) {
  const series = [["succeeded", "good"], ["refused", "warning"], ["missed", "bad"]];
  const getTotalRate = (interval) => sumValues(series, ([name]) => computeRate([interval], name));
  const { shapes, getY } = buildAxis(Math.max(0, ...intervals.map(getTotalRate)));
  const getFraction = (instant) => Math.max(0, 1 - (time - instant) / WINDOW_MS);
  for (const interval of intervals) {
    let bottom = 0;
    for (const [name, className] of series) {
      const top = bottom + computeRate([interval], name);
      shapes.push(buildBar(className, getFraction(interval.start), getFraction(interval.end), getY(top), getY(bottom)));
      bottom = top;
    }
  }
  shapes.push(buildTickLabel(0, "−60 s"), buildTickLabel(0.5, "−30 s"), buildTickLabel(1, "now"));
  replaceContent("rate-chart", ...shapes);
}

function renderLatencyChart(histogram) {
  const { shapes, getY } = buildAxis(Math.max(...histogram));
  // Bucket i ends at 2^i ms.
  const getFraction = (exponent) => (exponent + 1) / BUCKET_COUNT;
  histogram.forEach((count, bucket) => {
    shapes.push(buildBar("good", getFraction(bucket - 1), getFraction(bucket), getY(count), getY(0)));
  });
  for (const milliseconds of [1, 10, 100, 1000, 10_000]) {
    shapes.push(buildTickLabel(getFraction(Math.log2(milliseconds)), formatDuration(milliseconds)));
  }
  const x = getPlotX(getFraction(Math.log2(DEFAULT_TIMEOUT_MS)));
  shapes.push(
    createShape("line", { class: "bad", x1: x, x2: x, y1: PLOT.top, y2: getY(0) }),
    createShape("text", { class: "bad", x: x + 6, y: PLOT.top + 14 }, "default deadline, 3 s"),
  );
  replaceContent("latency-chart", ...shapes);
}

const listVoters = ({ voter_mask }) =>
  Array.from({ length: REPLICA_COUNT }, (_, replica) => Boolean(voter_mask & (1 << replica)));

function buildMembers(prefix, liveness, leaderIndex) {
  const members = liveness.map((isLive, index) => {
    const className = !isLive ? "bad" : index === leaderIndex ? "leader" : "good";
    const title = `${prefix}:${index} is ${isLive ? "up" : "down"}`;
    return createElement("span", { class: `member ${className}`, title }, String(index));
  });
  return createElement("span", {}, ...members);
}

function buildShardRow([shard, directory]) {
  let cells = [shard, "–", "none", "–", "–", "–", "–", "–"];
  if (directory) {
    const { leader, totals } = directory;
    const counts = [leader.term, totals.admitted_count, totals.succeeded_count, totals.failed_count, totals.expired_count];
    const replicas = buildMembers(`ledger:${shard}`, listVoters(directory), leader.replica);
    cells = [shard, replicas, `ledger:${shard}:${leader.replica}`, ...counts.map(integerFormat.format)];
  }
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
}

// Each group number from here on stands for the spare workers of one shard.
const FIRST_SPARE_GROUP = 64512;

function formatWorkerName({ group, member }) {
  return group < FIRST_SPARE_GROUP ? `worker:${group}:${member}` : `spare:${group - FIRST_SPARE_GROUP}:${member}`;
}

function buildGroupCard(status, maxBlockCount, blockTripleCount) {
  const { group, health, is_available, stock_block_count } = status;
  const guests = health.guests.map(formatWorkerName);
  const members = is_available ? buildMembers(`worker:${group}`, health.live_members, status.coordinator) : "unavailable";
  const className = !is_available ? "bad" : health.live_members.includes(false) ? "warning" : "";
  const stock = compactFormat.format(stock_block_count * blockTripleCount);
  return createElement(
    "article",
    { class: `group ${className}` },
    createElement("h3", {}, `Group ${group}`, createElement("span", {}, members)),
    createElement("meter", { value: stock_block_count, max: maxBlockCount, "aria-label": "Triple stock" }),
    createElement("p", {}, `${stock} triples · ${status.leased_count} running · ${status.queued_count} queued`),
    createElement("p", {}, guests.length ? `Guests: ${guests.join(", ")}` : "No guests"),
  );
}

function renderHealth(className, text) {
  document.getElementById("health").className = className;
  replaceContent("health", text);
}

function renderSummary(directories, groups) {
  const countFalse = (values) => values.filter((value) => !value).length;
  const availableGroups = groups.filter((group) => group.is_available);
  const problems = [
    [countFalse(directories), "shards without a leader", "bad"],
    [groups.length - availableGroups.length, "unavailable groups", "bad"],
    [countFalse(directories.filter(Boolean).flatMap(listVoters)), "replicas down", "warning"],
    [countFalse(availableGroups.flatMap((group) => group.health.live_members)), "workers down", "warning"],
  ].filter(([count]) => count > 0);
  const text = problems.map(([count, label]) => `${label}: ${count}`).join(" · ");
  renderHealth(problems[0]?.[2] ?? "good", text || "All replicas and workers are up");
}

function renderStatus(status, time) {
  const shards = Object.entries(status.shards);
  const directories = Object.values(status.shards);
  const groups = directories.flatMap((directory) => directory?.groups ?? []).sort((left, right) => left.group - right.group);
  recordInterval(shards, time);
  const histogram = Array.from({ length: BUCKET_COUNT }, (_, bucket) =>
    sumValues(intervals, (interval) => interval.histogram[bucket]),
  );
  renderFigures(histogram, time);
  renderRateChart(time);
  renderLatencyChart(histogram);
  renderSummary(directories, groups);
  replaceContent("shards", ...shards.map(buildShardRow));
  const maxBlockCount = Math.max(1, ...groups.map((group) => group.stock_block_count));
  replaceContent("groups", ...groups.map((group) => buildGroupCard(group, maxBlockCount, status.block_triple_count)));
}

async function pollStatus() {
  const main = document.querySelector("main");
  try {
    const response = await fetch("status.json", { cache: "no-store" });
    if (!response.ok) throw new Error(await response.text());
    renderStatus(await response.json(), performance.now());
    main.classList.remove("stale");
  } catch (error) {
    renderHealth("bad", `No current status: ${error.message}`);
    main.classList.add("stale");
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

pollStatus();
