"""Checks a record against each promise. Each check yields one message per violation."""

import base64
import hmac
import json
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import jwt

from .book_checks import (
    check_audit_logs,
    check_blamed_banks,
    check_book_refusals,
    check_missing_banks,
    check_verdicts,
)
from .budget_checks import check_query_budgets
from .history import (
    CLOCK_SKEW_SECONDS,
    MAX_ATTEMPT,
    TERMINAL_RANK,
    History,
    Job,
    canonicalize_request,
    list_asked_banks,
    list_documents,
    parse_time,
)
from .lookup_checks import check_feeds, check_key_lookups, check_references
from .oracle import MODULUS, compute_commitments, derive_mask, encode_verdict
from .record import MAX_TIMEOUT_MS, Callback, Exchange, Json, Record

MIN_ON_TIME_FRACTION = 0.99
MAX_FAILOVER_SECONDS = 0.5
# Phases in which a refusal counts as a miss, and phases in which it does not.
ADMITTED_LOAD_PHASES = (
    "one_down",
    "slow_member",
    "slow_leader",
    "bank_dead",
    "bank_paused",
    "one_agent_down",
    "rolling_restart",
    "growth",
    "rotation",
    "recovered",
)
OVERLOAD_PHASES = ("two_down", "burst", "overload", "overload_by_one_bank")
# In phase `overload_by_one_bank`, every other bank stays below its fair share.
OVERLOADING_BANK = "bank-00"
# Phases whose timeouts outlast their faults, so only a defect can expire a job.
LONG_TIMEOUT_PHASES = ("inputs", "seed_tables", "growth", "rotation")
# By this long after a decision, a later entry has certified it.
CERTIFICATION_SECONDS = 1
FEES = {"succeeded": "charged", "failed": "refunded", "expired": "refunded"}
EXPECTED_STATUSES = {
    "submit": (202, 422, 424, 429),
    "read": (200, 404),
    "redeliver": (202, 404, 409),
}


def check_lost_outcomes(history: History) -> Iterator[str]:
    """Only a live job of a recovery's copy is lost. It stays so, with one result at most."""
    traffic = history.lost_traffic
    refusals = sorted((x for x in traffic.exchanges if x.status == 410), key=lambda x: -x.ended_at)
    observations = [
        (item.started_at, item.ended_at, document)
        for item in traffic.exchanges
        if item.status in (200, 202)
        for document in list_documents(item)
    ] + [(0, item.received_at, json.loads(item.body)) for item in traffic.callbacks]
    for job_id, refusal in {item.response["job_id"]: item for item in refusals}.items():
        own = [item for item in observations if item[2]["job_id"] == job_id]
        results = [document for _, _, document in own if document["fee"] != "held"]
        end_times = [parse_time(x.get("decided_at", x["deadline"])) for _, _, x in own]
        latest = min([refusal.ended_at, *(time + CERTIFICATION_SECONDS for time in end_times)])
        if not any(
            event.kind == "recovery" and latest - MAX_TIMEOUT_MS / 1000 * 2 < event.time < latest
            for event in traffic.events
        ):
            yield f"job {job_id} has lost its outcome, and was live in no recovery's copy"
        if any(result != results[0] for result in results):
            yield f"lost job {job_id} has several results"
        if any(started_at > refusal.ended_at for started_at, _, _ in own):
            yield f"job {job_id} was served after it had lost its outcome"


def check_durability(history: History) -> Iterator[str]:
    yield from check_lost_outcomes(history)
    for exchange in history.list_exchanges("read", "redeliver"):
        job = history.jobs.get(exchange.subject)
        is_owner = job and job.bank == exchange.bank
        is_after = job and job.acknowledgement.ended_at < exchange.started_at
        is_retained = job and exchange.ended_at < history.compute_removal_time(job)
        if exchange.status == 404 and is_owner and is_after and is_retained:
            yield f"acknowledged job {exchange.subject} is not found"
    for job in history.jobs.values():
        if len(deadlines := {item.document["deadline"] for item in job.observations}) > 1:
            yield f"job {job.job_id} was admitted again, with deadlines {sorted(deadlines)}"
    results = history.list_results()
    exports = [item for item in history.list_exchanges("export") if item.status == 200]
    for export in exports:
        counts = Counter(document["job_id"] for document in export.response)
        for job, result in results:
            is_expected = job.bank == export.bank and result.ended_at < export.started_at
            min_count = int(export.ended_at < history.compute_removal_time(job))
            if is_expected and not min_count <= counts[job.job_id] <= 1:
                yield f"an export lists job {job.job_id} {counts[job.job_id]} times, expected 1"
    for bank in history.record.books.keys() - {export.bank for export in exports}:
        yield f"the record has no export of {bank}"


def check_inputs(history: History) -> Iterator[str]:
    """Each 202 for a live job promises its inputs, also the 202 of a retry."""
    for job, result in history.list_results():
        first = job.acknowledgement
        is_promised = first.phase in LONG_TIMEOUT_PHASES and first.response["fee"] == "held"
        if is_promised and result.document["state"] == "expired":
            seconds = job.deadline - first.ended_at
            yield f"job {job.job_id} expired, although its 202 came {seconds:.1f} s earlier"


def check_terminal_states(history: History) -> Iterator[str]:
    for job in history.jobs.values():
        documents = {
            json.dumps(item.document, sort_keys=True)
            for item in job.observations
            if item.rank == TERMINAL_RANK
        }
        if len(documents) != 1:
            yield f"job {job.job_id} has {len(documents)} terminal documents: {sorted(documents)}"
        for item in job.observations:
            state = item.document["state"]
            if ("receipt" in item.document) != (state in ("succeeded", "failed")):
                yield f"job {job.job_id} is {state}, and the presence of its receipt is wrong"
            if ("verdict" in item.document) != (state == "succeeded"):
                yield f"job {job.job_id} is {state}, and the presence of its verdict is wrong"


def check_deadlines(history: History) -> Iterator[str]:
    for job, result in history.list_results():
        state, decided_at = result.document["state"], parse_time(result.document["decided_at"])
        if state == "succeeded" and decided_at >= job.deadline:
            yield f"job {job.job_id} succeeded {decided_at - job.deadline:.3f} s after its deadline"
        if state == "expired" and result.ended_at < job.deadline - 2 * CLOCK_SKEW_SECONDS:
            yield f"job {job.job_id} expired before its cut-off"
        if not job.submitted_at - CLOCK_SKEW_SECONDS <= decided_at:
            yield f"job {job.job_id} has a decided_at before its submission"
        if decided_at > result.ended_at + CLOCK_SKEW_SECONDS:
            yield f"job {job.job_id} has a decided_at after its result was seen"
    for job in history.jobs.values():
        timeout_seconds = max(item.timeout_seconds for item in job.submissions)
        if job.deadline > job.acknowledgement.ended_at + timeout_seconds + CLOCK_SKEW_SECONDS:
            yield f"job {job.job_id} has a later deadline than its timeout_ms allows"
        for item in job.observations:
            if item.rank < TERMINAL_RANK and item.started_at > job.deadline:
                yield f"job {job.job_id} was {item.document['state']} after its deadline"


def _is_signed_with(callback: Callback, secret: str) -> bool:
    headers, key = callback.headers, base64.b64decode(secret.removeprefix("whsec_"))
    message = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.{callback.body}"
    signature = hmac.digest(key, message.encode(), "sha256")
    return f"v1,{base64.b64encode(signature).decode()}" in headers["webhook-signature"].split()


def _has_current_signatures(record: Record, callback: Callback) -> bool:
    """A run rotates the secret of a bank at most once."""
    has_former = _is_signed_with(callback, record.webhook_secrets[callback.bank])
    rotation = next((x for x in record.secret_rotations if x.bank == callback.bank), None)
    if not rotation or callback.received_at < rotation.switched_at:
        return has_former
    is_former_missing = callback.received_at < rotation.finished_at and not has_former
    is_former_kept = callback.received_at > rotation.retired_at and has_former
    return _is_signed_with(callback, rotation.secret) and not (is_former_missing or is_former_kept)


def check_callbacks(history: History) -> Iterator[str]:
    for callback in history.record.callbacks:
        headers, document = callback.headers, json.loads(callback.body)
        if not _has_current_signatures(history.record, callback):
            yield f"a callback of job {document['job_id']} has a wrong signature"
        if headers["webhook-id"] != document["job_id"] or document["state"] not in FEES:
            yield f"a callback of job {document['job_id']} has another ID or is not terminal"
    for job in history.jobs.values():
        if len({callback.body for callback in job.callbacks}) > 1:
            yield f"the callbacks of job {job.job_id} differ"
        if not any(callback.is_accepted for callback in job.callbacks):
            yield f"no callback of job {job.job_id} was delivered"


def check_receipts(history: History) -> Iterator[str]:
    key_sets = [item.response for item in history.list_exchanges("jwks") if item.status == 200]
    # An added group's key appears once, and then stays.
    added_ids = {f"group-{group}" for group in history.record.added_groups}
    expected_keys = {key["kid"]: key for key in key_sets[0]["keys"]}
    first_ids = set(expected_keys)
    for key_set in key_sets:
        actual_keys = {key["kid"]: key for key in key_set["keys"]}
        expected_keys = {x: actual_keys[x] for x in added_ids & actual_keys.keys()} | expected_keys
        if first_ids - actual_keys.keys() or any(
            expected_keys.get(key_id) != key for key_id, key in actual_keys.items()
        ):
            yield "the key set changed"
    keys = {key["kid"]: jwt.PyJWK(key) for key in key_sets[-1]["keys"]}
    for job, result in history.list_results():
        if receipt := result.document.get("receipt"):
            try:
                key_id = jwt.get_unverified_header(receipt)["kid"]
                payload = jwt.decode(receipt, keys[key_id], algorithms=["EdDSA"])
            except (jwt.PyJWTError, KeyError) as error:
                yield f"the receipt of job {job.job_id} does not verify: {error!r}"
                continue
            expected = _build_expected_payload(history.record, job, result.document, payload)
            for name, value in expected.items():
                if payload.get(name) != value:
                    yield f"job {job.job_id} signs {name} {payload.get(name)}, expected {value}"
            if payload["attempt"] > MAX_ATTEMPT:
                yield f"job {job.job_id} has attempt {payload['attempt']}, above {MAX_ATTEMPT}"
            if key_id != f"group-{payload['group']}":
                yield f"job {job.job_id} is signed by {key_id} for group {payload['group']}"


def _build_expected_payload(record: Record, job: Job, document: Json, payload: Json) -> Json:
    request = job.acknowledgement.request or {}
    missing = document.get("missing_contributors", [])
    names = ("job_id", "state", "deadline", "error", "policy", "missing_contributors")
    expected = {name: document.get(name) for name in names} | {
        "submitter": job.bank,
        "contributors": [bank for bank in list_asked_banks(record, request) if bank not in missing],
        "consortium_wide": "contributors" not in request,
        "policy_digest": record.get_policy(request)["digest"],
        "masked_verdict": None,
        **compute_commitments(document["request_key"], request, payload["candidates"]),
    }
    if "verdict" in document:
        mask, commitment = derive_mask(
            document["verdict_key"], payload["group"], payload["attempt"]
        )
        masked_verdict = (mask + encode_verdict(document["verdict"])) % MODULUS
        expected |= {"mask_commitment": commitment, "masked_verdict": f"{masked_verdict:016x}"}
    return expected


def check_privacy(history: History) -> Iterator[str]:
    yield from (event.detail for event in history.record.events if event.kind == "leak")
    for job in history.jobs.values():
        for bank in {item.bank for item in job.observations} - {job.bank}:
            yield f"{bank} received job {job.job_id} of {job.bank}"


def check_linearizability(history: History) -> Iterator[str]:
    for job in history.jobs.values():
        for rank in range(1, TERMINAL_RANK + 1):
            end_times = [item.ended_at for item in job.observations if item.rank >= rank]
            for item in job.observations:
                if item.rank < rank and end_times and item.started_at > min(end_times):
                    yield f"job {job.job_id} was {item.document['state']} after a later state"
    for exchange in history.list_exchanges("redeliver"):
        found = history.jobs.get(exchange.subject)
        result = found.find_terminal_observation() if found else None
        if exchange.status == 409 and result and result.ended_at < exchange.started_at:
            yield f"a redelivery found job {exchange.subject} not terminal after its result"


def check_fees(history: History) -> Iterator[str]:
    """Bounds each total by the jobs known before its request and submitted before its response."""
    for job in history.jobs.values():
        for item in job.observations:
            if item.document["fee"] != FEES.get(item.document["state"], "held"):
                yield f"job {job.job_id} is {item.document['state']}, fee {item.document['fee']}"
    fee_cents = max(
        (x.acknowledgement.response["fee_cents"] for x in history.jobs.values()), default=0
    )
    intervals: dict[tuple[str, str], list[tuple[float, float]]] = {}
    for job in history.jobs.values():
        interval = job.submitted_at, job.acknowledgement.ended_at
        intervals.setdefault((job.bank, "admitted"), []).append(interval)
    for job, result in history.list_results():
        interval = job.submitted_at, result.ended_at
        intervals.setdefault((job.bank, FEES[result.document["state"]]), []).append(interval)
    bounds = {
        key: [sorted(x) for x in zip(*items, strict=True)] for key, items in intervals.items()
    }
    removal_times: dict[tuple[str, str], list[float]] = defaultdict(list)
    for job, result in history.list_results():
        fee = FEES[result.document["state"]]
        removal_times[job.bank, fee].append(history.compute_removal_time(job))
    for exchange in history.list_exchanges("account", "statement"):
        if exchange.status != 200:
            continue
        totals = exchange.response.get("total", exchange.response)
        prefix = f"the {exchange.route} of {exchange.bank}"
        names = ["charged", "refunded"] + ["held"] * (exchange.route == "account")
        counts = {name: totals[f"{name}_count"] for name in names}
        for name, count in counts.items():
            if totals[f"{name}_cents"] != count * fee_cents:
                yield f"{prefix} has {name}_cents {totals[f'{name}_cents']} for {count} jobs"
        if exchange.route == "account":
            counts["admitted"] = sum(counts.values())
            del counts["held"]
        for name, count in counts.items():
            start_times, end_times = bounds.get((exchange.bank, name), [[], []])
            minimum = bisect_left(end_times, exchange.started_at)
            if exchange.route == "statement":
                minimum -= sum(x <= exchange.ended_at for x in removal_times[exchange.bank, name])
            maximum = bisect_left(start_times, exchange.ended_at)
            if not minimum <= count <= maximum:
                yield f"{prefix} has {count} {name} jobs, expected {minimum} to {maximum}"


def check_single_use(history: History) -> Iterator[str]:
    """An Ed25519 signature starts with its nonce commitment. Triples are not visible here."""
    owners: dict[bytes, str] = {}
    for job, result in history.list_results():
        if receipt := result.document.get("receipt"):
            commitment = base64.urlsafe_b64decode(receipt.rsplit(".", 1)[1] + "==")[:32]
            if (owner := owners.setdefault(commitment, job.job_id)) != job.job_id:
                yield f"jobs {owner} and {job.job_id} are signed with one nonce"


def check_idempotency(history: History) -> Iterator[str]:
    for (bank, key), submissions in history.submissions.items():
        accepted = [exchange for exchange in submissions if exchange.status == 202]
        bodies = {canonicalize_request(exchange.request) for exchange in accepted}
        if len(bodies) > 1 or len({exchange.response["job_id"] for exchange in accepted}) > 1:
            yield f"key {key} of {bank} was accepted with several bodies or job IDs"
        for exchange in submissions:
            is_repeat = canonicalize_request(exchange.request) in bodies
            is_saved = any(item.ended_at < exchange.started_at for item in accepted)
            if exchange.status == 422 and (is_repeat or not bodies):
                yield f"key {key} of {bank} got 422 without a job that has another body"
            if exchange.status in (424, 429) and is_saved:
                yield f"key {key} of {bank} got {exchange.status} after its job was saved"
    for job_id in {item.document["job_id"] for item in history.unacknowledged}:
        yield f"job {job_id} exists, and every request under its key was refused"


def measure_outage(history: History) -> float:
    """Returns the longest time from a submission in phase `failover` to the next 202 of any key."""
    submissions = [item for item in history.list_exchanges("submit") if item.phase == "failover"]
    end_times = sorted(item.ended_at for item in submissions if item.status == 202)
    end_times.append(max((item.ended_at for item in submissions), default=0))
    waits = (end_times[bisect_left(end_times, x.started_at)] - x.started_at for x in submissions)
    return max(waits, default=0)


def check_failover(history: History) -> Iterator[str]:
    outage = measure_outage(history)
    if outage > MAX_FAILOVER_SECONDS:
        yield f"no submission was acknowledged for {outage:.3f} s"


def check_recovery(history: History) -> Iterator[str]:
    record = history.record
    yield from (event.detail for event in record.events if event.kind in ("exit", "not_ready"))
    for exchange in record.exchanges:
        if exchange.status not in (None, 503, *EXPECTED_STATUSES.get(exchange.route, (200, 429))):
            yield f"{exchange.route} returned {exchange.status}: {exchange.response}"


@dataclass
class Timeliness:
    """The checks that one phase offered, those admitted, and those delivered in time."""

    offered_count: int = 0
    admitted_count: int = 0
    on_time_count: int = 0


def _list_first_attempts(submissions: list[Exchange]) -> list[Exchange]:
    """Returns the first submission of a key at each agent, in the order of their starts."""
    attempts: dict[int, Exchange] = {}
    for exchange in sorted(submissions, key=lambda item: item.started_at):
        attempts.setdefault(exchange.agent, exchange)
    return list(attempts.values())


def measure_timeliness(history: History, phase: str, ignored_bank: str = "") -> Timeliness:
    """A check that failed over to another agent is timed from its first attempt."""
    timeliness = Timeliness()
    for submissions in history.submissions.values():
        first, *others = _list_first_attempts(submissions)
        if first.phase != phase or first.bank == ignored_bank:
            continue
        timeliness.offered_count += 1
        if accepted := next((item for item in (first, *others) if item.status == 202), None):
            timeliness.admitted_count += 1
            job = history.jobs[accepted.response["job_id"]]
            deadline = job.deadline
            if others:
                deadline = min(deadline, first.started_at + first.timeout_seconds)
            timeliness.on_time_count += any(
                item.received_at < deadline and "receipt" in json.loads(item.body)
                for item in job.callbacks
            )
    return timeliness


def check_timeliness(history: History) -> Iterator[str]:
    for phase in ADMITTED_LOAD_PHASES + OVERLOAD_PHASES:
        counts = measure_timeliness(history, phase)
        total = counts.admitted_count if phase in OVERLOAD_PHASES else counts.offered_count
        is_late = counts.on_time_count < MIN_ON_TIME_FRACTION * total
        if is_late or (counts.offered_count and not counts.on_time_count):
            yield f"phase {phase} has {counts}"


def check_fair_shares(history: History) -> Iterator[str]:
    counts = measure_timeliness(history, "overload_by_one_bank", OVERLOADING_BANK)
    if counts.on_time_count < MIN_ON_TIME_FRACTION * counts.offered_count:
        yield f"the banks below their fair shares have {counts}"


CHECKS: dict[str, Callable[[History], Iterator[str]]] = {
    "P1": check_durability,
    "P2": check_terminal_states,
    "P3": check_deadlines,
    "P4": check_callbacks,
    "P5": check_receipts,
    "P6": check_privacy,
    "P7": check_linearizability,
    "P8": check_timeliness,
    "P9": check_fees,
    "P10": check_single_use,
    "P11": check_verdicts,
    "inputs": check_inputs,
    "fairness": check_fair_shares,
    "absences": check_missing_banks,
    "blame": check_blamed_banks,
    "audit": check_audit_logs,
    "books": check_book_refusals,
    "idempotency": check_idempotency,
    "keys": check_key_lookups,
    "references": check_references,
    "feeds": check_feeds,
    "budget": check_query_budgets,
    "failover": check_failover,
    "recovery": check_recovery,
}


def find_violations(history: History) -> dict[str, list[str]]:
    """Maps each broken promise to its violations."""
    violations = {name: list(check(history)) for name, check in CHECKS.items()}
    return {name: messages for name, messages in violations.items() if messages}
