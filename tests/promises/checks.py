"""Checks a record against each promise. Each check yields one message per violation."""

import base64
import hmac
import json
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import jwt

from .history import (
    DEFAULT_TIMEOUT_MS,
    TERMINAL_RANK,
    History,
    Job,
    canonicalize_request,
    parse_time,
)
from .oracle import MODULUS, compute_commitments, compute_verdict, derive_mask, encode_verdict
from .record import Exchange, Json, Record

CLOCK_SKEW_SECONDS = 0.1
MIN_ON_TIME_FRACTION = 0.99
# Above this load average per core, the machine and not the service decides what is on time.
MAX_LOAD_PER_CORE = 1.0
MAX_FAILOVER_SECONDS = 0.5
# A crash may charge this fraction of a budget.
RESERVED_BUDGET_FRACTION = 0.2
FEES = {"succeeded": "charged", "failed": "refunded", "expired": "refunded"}
EXPECTED_STATUSES = {
    "submit": (202, 422, 424, 429),
    "read": (200, 404),
    "redeliver": (202, 404, 409),
}


def check_durability(history: History) -> Iterator[str]:
    for exchange in history.list_exchanges("read", "redeliver"):
        job = history.jobs.get(exchange.subject)
        is_owner = job and job.bank == exchange.bank
        is_after = job and job.acknowledgement.ended_at < exchange.started_at
        if exchange.status == 404 and is_owner and is_after:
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
            if is_expected and counts[job.job_id] != 1:
                yield f"an export lists job {job.job_id} {counts[job.job_id]} times, expected 1"
    for bank in history.record.books.keys() - {export.bank for export in exports}:
        yield f"the record has no export of {bank}"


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
        timeouts = [
            (x.request or {}).get("timeout_ms", DEFAULT_TIMEOUT_MS) for x in job.submissions
        ]
        if job.deadline > job.acknowledgement.ended_at + max(timeouts) / 1000 + CLOCK_SKEW_SECONDS:
            yield f"job {job.job_id} has a later deadline than its timeout_ms allows"
        for item in job.observations:
            if item.rank < TERMINAL_RANK and item.started_at > job.deadline:
                yield f"job {job.job_id} was {item.document['state']} after its deadline"


def check_callbacks(history: History) -> Iterator[str]:
    for callback in history.record.callbacks:
        headers, document = callback.headers, json.loads(callback.body)
        secret = history.record.webhook_secrets[callback.bank].removeprefix("whsec_")
        message = f"{headers['webhook-id']}.{headers['webhook-timestamp']}.{callback.body}"
        signature = hmac.digest(base64.b64decode(secret), message.encode(), "sha256")
        if f"v1,{base64.b64encode(signature).decode()}" not in headers["webhook-signature"].split():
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
    keys = {key["kid"]: jwt.PyJWK(key) for key in key_sets[0]["keys"]}
    if any(key_set != key_sets[0] for key_set in key_sets):
        yield "the key set changed"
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
            if key_id != f"group-{payload['group']}":
                yield f"job {job.job_id} is signed by {key_id} for group {payload['group']}"


def _build_expected_payload(record: Record, job: Job, document: Json, payload: Json) -> Json:
    request = job.acknowledgement.request or {}
    names = ("job_id", "state", "deadline", "error", "policy", "missing_contributors")
    expected = {name: document.get(name) for name in names} | {
        "submitter": job.bank,
        "contributors": sorted(request["contributors"]),
        "policy_digest": record.policy["digest"],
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


def check_verdicts(history: History) -> Iterator[str]:
    record = history.record
    for job, result in history.list_results():
        if result.document["state"] != "expired":
            verdict = compute_verdict(
                record.policy, record.books, job.acknowledgement.request or {}
            )
            expected = verdict or "input_out_of_range"
            actual = result.document.get("verdict", result.document.get("error"))
            if actual != expected:
                yield f"job {job.job_id} has the result {actual}, expected {expected}"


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


def check_query_budgets(history: History) -> Iterator[str]:
    """A run is far shorter than a budget's window, so no query is restored during it."""
    budget = history.record.query_budget
    min_budget = budget - int(budget * RESERVED_BUDGET_FRACTION)
    queries: dict[tuple[str, str, str], list[Exchange]] = defaultdict(list)
    for exchange in history.list_exchanges("submit"):
        request = exchange.request or {}
        for contributor in request["contributors"]:
            queries[exchange.bank, contributor, request["borrower_id"]].append(exchange)
    for (bank, contributor, borrower_id), exchanges in queries.items():
        prefix = f"{contributor} gave {bank}, for {borrower_id},"
        job_count = len({item.subject for item in exchanges if item.status == 202})
        if job_count > budget and contributor != bank:
            yield f"{prefix} {job_count} contributions, expected at most {budget}"
        for refusal in exchanges:
            if refusal.is_over_budget and refusal.response["bank"] == contributor:
                keys = {item.subject for item in exchanges if item.started_at < refusal.ended_at}
                if len(keys) <= min_budget or contributor == bank:
                    yield f"{prefix} a refusal for its budget after {len(keys) - 1} other checks"


def measure_outage(history: History) -> float:
    """Returns the longest time from a submission in phase `failover` to the next 202 of any key."""
    submissions = [item for item in history.list_exchanges("submit") if item.phase == "failover"]
    end_times = sorted(item.ended_at for item in submissions if item.status == 202)
    end_times.append(max((item.ended_at for item in submissions), default=0))
    waits = (end_times[bisect_left(end_times, x.started_at)] - x.started_at for x in submissions)
    return max(waits, default=0)


def check_failover(history: History) -> Iterator[str]:
    is_judged = history.record.load_per_core.get("failover", 0) <= MAX_LOAD_PER_CORE
    if is_judged and (outage := measure_outage(history)) > MAX_FAILOVER_SECONDS:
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


def measure_timeliness(history: History, phase: str) -> Timeliness:
    timeliness = Timeliness()
    for submissions in history.submissions.values():
        if (first := submissions[0]).phase != phase:
            continue
        timeliness.offered_count += 1
        if first.status == 202:
            timeliness.admitted_count += 1
            job = history.jobs[first.response["job_id"]]
            timeliness.on_time_count += any(
                item.received_at < job.deadline and "receipt" in json.loads(item.body)
                for item in job.callbacks
            )
    return timeliness


def check_timeliness(history: History) -> Iterator[str]:
    """Counts refusals as misses, except in a burst and with two members down."""
    for phase in "one_down", "two_down", "recovered", "burst":
        counts = measure_timeliness(history, phase)
        may_refuse = phase in ("two_down", "burst")
        total = counts.admitted_count if may_refuse else counts.offered_count
        is_judged = history.record.load_per_core.get(phase, 0) <= MAX_LOAD_PER_CORE
        is_late = is_judged and counts.on_time_count < MIN_ON_TIME_FRACTION * total
        if is_late or (counts.offered_count and not counts.on_time_count):
            yield f"phase {phase} has {counts}"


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
    "verdicts": check_verdicts,
    "idempotency": check_idempotency,
    "budget": check_query_budgets,
    "failover": check_failover,
    "recovery": check_recovery,
}


def find_violations(history: History) -> dict[str, list[str]]:
    """Maps each broken promise to its violations."""
    violations = {name: list(check(history)) for name, check in CHECKS.items()}
    return {name: messages for name, messages in violations.items() if messages}
