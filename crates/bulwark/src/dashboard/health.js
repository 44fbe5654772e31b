// Derives the state of each process from a status, and what the cluster cannot do.

import { MAX_STATUS_AGE_MS } from "./counts.js";
import { formatDuration } from "./elements.js";

const REPLICA_COUNT = 5;
const MEMBER_COUNT = 5;
const QUORUM_COUNT = 3;
/** A check with the default timeout waits this long for a bank. */
const COLLECTION_TIME_MS = 2000;
/** The delay of an agent that answers, and cannot contribute. */
const INFINITE_DELAY_MS = 2 ** 32 - 1;
/** A leader lists a worker as silent at most this long after its last poll. */
const WORKER_SILENCE_MS = 12_000;
/** Each group number from here on stands for the spare workers of one shard. */
const FIRST_SPARE_GROUP = 64512;

const listIndexes = (count) => Array.from({ length: count }, (_, index) => index);
const listNames = (items) => items.map(({ name }) => name).join(", ");
const formatWorkerName = ({ group, member }) =>
  group < FIRST_SPARE_GROUP ? `worker:${group}:${member}` : `spare:${group - FIRST_SPARE_GROUP}:${member}`;

function assessShard(id, { status, samples }) {
  const directory = status.shards[id];
  const getState = (index) => {
    if (status.agent_view.recovering_replicas.includes(`ledger:${id}:${index}`)) return "recovering";
    // The agent has probed no replica if a deposed leader answered it.
    if (!directory && !status.agent_view.reachable_replicas[id]) return "unknown";
    if (!directory) return status.agent_view.reachable_replicas[id][index] ? "waiting" : "down";
    if (index === directory.leader.replica) return "leader";
    if (directory.voter_mask === 0) return "unknown";
    return directory.voter_mask & (1 << index) ? "up" : "down";
  };
  const replicas = listIndexes(REPLICA_COUNT).map((index) => ({ name: `ledger:${id}:${index}`, state: getState(index) }));
  const downCount = replicas.filter(({ state }) => state === "down").length;
  return {
    id,
    replicas,
    isServing: Boolean(directory) && REPLICA_COUNT - downCount >= QUORUM_COUNT,
    lastDirectory: samples[id]?.directory,
    silentWorkers: (directory?.silent_workers ?? []).map(formatWorkerName),
  };
}

function getGroupState(isDraining, shard, report, checkBlockCount) {
  if (!shard.isServing) return "unknown";
  if (isDraining) return report?.leased_count || report?.queued_count ? "draining" : "drained";
  if (!report) return "not started";
  if (!report.is_available) return "unavailable";
  return report.stock_block_count < checkBlockCount ? "no stock" : "available";
}

/** `unavailableMs` is the time since the group was last available. */
function assessGroup(id, placement, shard, checkBlockCount, unavailableMs) {
  const report = shard.lastDirectory?.groups.find(({ group }) => String(group) === id);
  const state = getGroupState(placement.is_draining, shard, report, checkBlockCount);
  const isCurrent = shard.isServing && Boolean(report?.is_available);
  const pollingState = shard.isServing && unavailableMs >= WORKER_SILENCE_MS ? "up" : "unknown";
  const members = listIndexes(MEMBER_COUNT).map((index) => {
    const name = `worker:${id}:${index}`;
    const downState = state === "drained" ? "stopped" : "down";
    if (!isCurrent) return { name, state: shard.silentWorkers.includes(name) ? downState : pollingState };
    if (index === report.coordinator) return { name, state: "coordinator" };
    return { name, state: report.health.live_members[index] ? "up" : downState };
  });
  const guests = isCurrent ? report.health.guests.map(formatWorkerName) : [];
  return { id, shard, state, members, guests, report: isCurrent ? report : null, takesJobs: isCurrent && !placement.is_draining };
}

function assessSpare(name, shards) {
  const shard = shards.get(name.split(":")[1]);
  return { name, state: !shard.isServing ? "unknown" : shard.silentWorkers.includes(name) ? "down" : "up" };
}

/** Returns whether each leader has counted the answers of the agent `name`, those of its last outage included. */
function hasCurrentReports(name, { status, status_time_ms, outage_times_ms, report_progress }) {
  return Object.entries(status.agent_view.agent_reports).every(([shard, reports]) => {
    const countedUntilMs = report_progress[shard]?.[name]?.response_times_ms[0] ?? -Infinity;
    return name in reports && countedUntilMs >= Math.max(outage_times_ms[shard] ?? 0, status_time_ms - MAX_STATUS_AGE_MS);
  });
}

function assessBanks(history, hasLeader) {
  const view = history.status.agent_view;
  const banks = new Map();
  const shardReports = Object.values(view.agent_reports);
  for (const [name, delayMs] of view.agent_delays_ms) {
    const hasReported = hasCurrentReports(name, history);
    let state = hasLeader && hasReported ? "up" : "unknown";
    if (delayMs > 0) state = delayMs === INFINITE_DELAY_MS ? "failing" : delayMs < COLLECTION_TIME_MS ? "slow" : "down";
    if (state !== "down" && shardReports.some((reports) => reports[name]?.has_fault)) state = "failing";
    const bank = name.split(":")[1];
    banks.set(bank, [...(banks.get(bank) ?? []), { name, state, delayMs, hasReported }]);
  }
  const isAsked = (bank) => !view.unasked_banks.includes(bank);
  return [...banks].map(([name, agents]) => ({
    name,
    agents,
    isDown: agents.every(({ state }) => state === "down"),
    isMissing: isAsked(name) && agents.every(({ delayMs }) => delayMs >= COLLECTION_TIME_MS),
    isFailing: isAsked(name) && agents.every(({ state }) => state === "down" || state === "failing"),
  }));
}

/** Yields a class and a sentence for each thing that cannot work. */
function* describeOutages(shards, groups, banks, view) {
  for (const shard of shards) {
    const scope = shards.length === 1 ? "Every check" : "Every check of this shard";
    if (!shard.isServing) {
      yield ["bad", `Shard ${shard.id} has no leader with a quorum, as the polled agent sees it. ${scope} fails.`];
      const [recovering, down] = ["recovering", "down"].map((expected) => shard.replicas.filter(({ state }) => state === expected));
      if (recovering.length && down.length) {
        yield ["bad", `Shard ${shard.id} waits for the return of ${listNames(down)}. Until then, ${listNames(recovering)} may be unable to recover and vote.`];
      }
    } else if (!groups.some((group) => group.shard === shard && group.takesJobs)) {
      yield ["bad", `Shard ${shard.id} has no group that takes jobs. ${scope} fails.`];
    }
  }
  const missingBanks = banks.filter((bank) => bank.isMissing);
  if (missingBanks.length) {
    const effect = missingBanks.length > view.max_missing_count ? "fail" : "are incomplete, and never approved";
    yield ["bad", `No working agent: ${listNames(missingBanks)}. Checks that name such a bank fail, and consortium-wide checks ${effect}.`];
  }
  const failingBanks = banks.filter((bank) => bank.isFailing && !bank.isMissing);
  if (failingBanks.length) {
    yield ["bad", `Failing banks: ${listNames(failingBanks)}. Checks that need them can fail or be incomplete. Their agents' /readyz has the cause.`];
  }
  for (const { id, state } of groups) {
    if (state === "unavailable" || state === "not started") yield ["warning", `Group ${id} is ${state}, and takes no jobs.`];
    if (state === "no stock") yield ["warning", `Group ${id} has no stock, so its jobs wait for triples.`];
  }
}

function* describeProcesses(label, processes) {
  const down = processes.filter(({ state }) => state === "down");
  if (down.length) yield ["warning", `${label} down: ${listNames(down)}`];
}

export function assessHealth(history) {
  const view = history.status.agent_view;
  const shardsById = new Map(Object.keys(history.status.shards).map((id) => [id, assessShard(id, history)]));
  const shards = [...shardsById.values()];
  const groups = Object.entries(view.groups).map(([id, placement]) => {
    const unavailableMs = history.status_time_ms - (history.group_times_ms[id] ?? 0);
    return assessGroup(id, placement, shardsById.get(String(placement.shard)), view.check_block_count ?? 1, unavailableMs);
  });
  const spares = view.spares.map((name) => assessSpare(name, shardsById));
  const banks = assessBanks(history, shards.some((shard) => shard.isServing));
  const agents = banks.flatMap((bank) => bank.agents);
  const problems = [
    ...describeOutages(shards, groups, banks, view),
    ...describeProcesses("Replicas", shards.flatMap((shard) => shard.replicas)),
    ...describeProcesses("Workers", [...groups.flatMap((group) => group.members), ...spares]),
    ...describeProcesses("Agents", agents),
  ];
  const failingAgents = agents.filter(({ state }) => state === "failing");
  if (failingAgents.length) problems.push(["warning", `Failing agents: ${listNames(failingAgents)}`]);
  const slowAgents = agents.filter(({ state }) => state === "slow");
  if (slowAgents.length) {
    const delay = formatDuration(Math.max(...slowAgents.map(({ delayMs }) => delayMs)));
    problems.push(["warning", `Agents late by up to ${delay}: ${listNames(slowAgents)}`]);
  }
  const awaitedAgents = agents.filter(({ state, hasReported }) => !hasReported && state !== "down");
  if (awaitedAgents.length) problems.push(["warning", `Agents that have not reported: ${listNames(awaitedAgents)}`]);
  const isTotalOutage = !groups.some((group) => group.takesJobs) || banks.filter((bank) => bank.isFailing).length > view.max_missing_count;
  return { shards, groups, spares, banks, problems, isTotalOutage, awaitsReports: awaitedAgents.length > 0 };
}
