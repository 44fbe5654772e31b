"""The checker accepts a correct record, and rejects each kind of wrong one."""

import base64
import json
from collections.abc import Callable
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import jwt
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from jwt.algorithms import OKPAlgorithm
from standardwebhooks.webhooks import Webhook

from .checks import find_violations
from .history import History
from .leaks import build_patterns, find_leaks, find_shared_seeds
from .oracle import MODULUS, compute_commitments, derive_mask
from .record import (
    ERASED_PHASE,
    Book,
    BookChange,
    Callback,
    Event,
    Exchange,
    Json,
    Record,
    Route,
    SecretRotation,
)

GROUP_KEY = Ed25519PrivateKey.from_private_bytes(bytes(32))
WEBHOOK_SECRET = f"whsec_{base64.b64encode(bytes(24)).decode()}"
VERDICT_KEY = "11" * 32
REQUEST_KEY = "22" * 32
BANK = "bank-00"
POLICY = {
    "digest": "aa",
    "max_dti_bps": 4300,
    "max_exposure_months": 60,
    "min_passed_scenarios": 1,
    "scenarios": [{"rate_shock_bps": 200, "max_dti_bps": 4300}],
}
# With the position in `build_record`, the payments are exactly 43% of the income.
APPLICATION = {
    "monthly_income_cents": 100_000,
    "requested_amount_cents": 0,
    "monthly_payment_cents": 40_000,
}
REQUEST = {"borrower_id": "b", "contributors": [BANK], "application": APPLICATION}
VERDICT = {
    "approved": False,
    "complete": True,
    "dti_ok": True,
    "exposure_ok": True,
    "stress_ok": False,
}


def format_time(seconds: float) -> str:
    return datetime.fromtimestamp(seconds, UTC).isoformat()


QUEUED = {
    "job_id": "job",
    "state": "queued",
    "deadline": format_time(103),
    "fee": "held",
    "fee_cents": 25,
}
EXPIRED = {**QUEUED, "state": "expired", "fee": "refunded", "decided_at": format_time(102.9)}


def build_success(
    key: Ed25519PrivateKey = GROUP_KEY, bits: int = 3, attempt: int = 0, **changes: Any
) -> Json:
    mask, commitment = derive_mask(VERDICT_KEY, 0, attempt)
    signing_key = jwt.PyJWK(OKPAlgorithm.to_jwk(key, as_dict=True))
    payload = {
        "job_id": "job",
        "state": "succeeded",
        "deadline": QUEUED["deadline"],
        "submitter": BANK,
        "contributors": [BANK],
        "consortium_wide": False,
        "policy_digest": "aa",
        "group": 0,
        "attempt": attempt,
        "candidates": [0],
        **compute_commitments(REQUEST_KEY, REQUEST, [0]),
        "mask_commitment": commitment,
        "masked_verdict": f"{(mask + bits) % MODULUS:016x}",
    }
    return {
        **QUEUED,
        "state": "succeeded",
        "fee": "charged",
        "decided_at": format_time(100.5),
        "verdict": VERDICT,
        "verdict_key": VERDICT_KEY,
        "request_key": REQUEST_KEY,
        "receipt": jwt.encode(payload, signing_key, "EdDSA", headers={"kid": "group-0"}),
        **changes,
    }


def build_exchange(
    route: Route, time: float, status: int, response: Any, **changes: Any
) -> Exchange:
    subject, request = ("key", REQUEST) if route == "submit" else ("job", None)
    exchange = Exchange(
        route, BANK, subject, request, time, time + 0.1, status, response, "one_down"
    )
    return replace(exchange, **changes)


def build_callback(document: Json, time: float, separator: str = ",") -> Callback:
    body = json.dumps(document, separators=(separator, ":"))
    timestamp = datetime.fromtimestamp(int(time), UTC)
    headers = {
        "webhook-id": document["job_id"],
        "webhook-timestamp": str(int(time)),
        "webhook-signature": Webhook(WEBHOOK_SECRET).sign(document["job_id"], timestamp, body),
    }
    return Callback(BANK, headers, body, time, is_accepted=True)


def build_account(held: int = 0, charged: int = 0, refunded: int = 0) -> Json:
    counts = {"held": held, "charged": charged, "refunded": refunded}
    amounts = {f"{name}_cents": 25 * count for name, count in counts.items()}
    return amounts | {f"{name}_count": count for name, count in counts.items()}


def build_record(result: Json | None = None, callback_time: float = 101) -> Record:
    """Returns a run with one job, which is submitted at time 100 and has its deadline at 103."""
    result = result or build_success()
    key = OKPAlgorithm.to_jwk(GROUP_KEY.public_key(), as_dict=True) | {"kid": "group-0"}
    exchanges = [
        build_exchange("jwks", 99, 200, {"keys": [key]}),
        build_exchange("submit", 100, 202, QUEUED),
        build_exchange("account", 100.2, 200, build_account(held=1)),
        build_exchange("read", 100.3, 200, {**QUEUED, "state": "leased"}),
        build_exchange("export", 110, 200, [result]),
    ]
    books = {BANK: {"b": [[500, 500, 1000], [0, 0, 2000]]}}
    callbacks = [build_callback(result, callback_time)]
    return Record(books, POLICY, {BANK: WEBHOOK_SECRET}, exchanges, callbacks)


def extend_record(*items: Exchange | Callback | Event, record: Record | None = None) -> Record:
    record = record or build_record()
    record.exchanges += [item for item in items if isinstance(item, Exchange)]
    record.callbacks += [item for item in items if isinstance(item, Callback)]
    record.events += [item for item in items if isinstance(item, Event)]
    return record


def add_exchange(route: Route, time: float, status: int, response: Any, **changes: Any) -> Record:
    return extend_record(build_exchange(route, time, status, response, **changes))


RECOVERY = Event(100.45, "recovery", "")


def lose_outcome(*items: Exchange | Callback | Event) -> Record:
    """The job answers 410 at time 105, and the export lacks it."""
    record = add_exchange("read", 105, 410, {"job_id": "job"})
    next(item for item in record.exchanges if item.route == "export").response = []
    return extend_record(*items, record=record)


def add_second_job() -> Record:
    """The second job has the first one's signature."""
    return add_exchange("submit", 102, 202, build_success(job_id="other"), subject="other-key")


def exceed_budget() -> Record:
    """Two jobs ask another bank about one borrower, with a budget of one."""
    request = {**REQUEST, "contributors": ["bank-01"]}
    submissions = [
        build_exchange("submit", 102, 202, QUEUED, subject=key, request=request) for key in "ab"
    ]
    return extend_record(*submissions, record=replace(build_record(), query_budget=1))


def refuse_for_budget(earlier_count: int, *, has_fault: bool = True, **changes: Any) -> Record:
    """Another bank refuses after `earlier_count` of 5 queries, whose outcomes are unknown."""
    request = {**REQUEST, "contributors": ["bank-01"]}
    problem = {"bank": "bank-01", "detail": "the query budget for this borrower is exhausted"}
    responses: list[tuple[int, Json]] = [(503, {})] * earlier_count + [(424, problem)]
    submissions = [
        build_exchange("submit", 101 + index, *response, subject=str(index), request=request)
        for index, response in enumerate(responses)
    ]
    faults = [Event(99, "fault", "kill bank:bank-01")] * has_fault
    record = replace(build_record(), **{"query_budget": 5, **changes})
    record.books["bank-01"] = {}
    return extend_record(*submissions, *faults, record=record)


def query_after_attempts(attempt: int, status: int) -> Record:
    """With a budget of two, a check gets `status` after another has ended at `attempt`."""
    request = {**REQUEST, "contributors": ["bank-01"]}
    problem = {"bank": "bank-01", "detail": "the query budget for this borrower is exhausted"}
    response = {**QUEUED, "job_id": "other"} if status == 202 else problem
    record = replace(build_record(build_success(attempt=attempt)), query_budget=2)
    record.books["bank-01"], record.exchanges[1].request = {}, request
    later = build_exchange("submit", 102, status, response, subject="other", request=request)
    return extend_record(later, record=record)


def fail_after_acknowledgement(time: float, attempt: int, *faults: str) -> Record:
    """The job omits a bank whose book is refused from `time`. It ends at 100.5."""
    verdict = {**VERDICT, "complete": False}
    result = build_success(attempt=attempt, verdict=verdict, missing_contributors=["bank-01"])
    record = replace(build_record(result), book_changes=[BookChange("bank-01", time, time, None)])
    record.books |= {"bank-01": {}, "bank-02": {}}
    record.exchanges[1].request = WIDE_REQUEST
    return extend_record(*(Event(99, "fault", fault) for fault in faults), record=record)


def read_later_book(attempt: int) -> Record:
    """The verdict needs a book that is installed after the 202."""
    record = build_record(build_success(attempt=attempt))
    return replace(change_book(record.books[BANK], 100.4, record), books={BANK: {}})


def read_later_book_after_fault(contribution_times: list[str]) -> Record:
    """Like `read_later_book(0)`, after a worker's fault. Another bank has `contribution_times`."""
    record = extend_record(Event(99, "fault", "kill worker:0:0"), record=read_later_book(0))
    record.books["bank-01"] = {}
    record.exchanges[1].request = {**REQUEST, "contributors": [BANK, "bank-01"]}
    job = f"{BANK} {QUEUED['job_id']}"
    return replace(record, audited_contributions={"bank-01": {job: contribution_times}})


def delay_acknowledgement(outage: float) -> Record:
    return add_exchange(
        "submit", 102, 202, build_success(), phase="failover", ended_at=102 + outage
    )


def change_book(book: Book | None, time: float, record: Record | None = None) -> Record:
    change = BookChange(BANK, time, time + 0.01, book)
    return replace(record or build_record(), book_changes=[change])


def omit_banks(missing: list[str], request: Json, *, is_approved: bool = False) -> Record:
    """The consortium has two more banks, of which the first has an outage."""
    verdict = {**VERDICT, "complete": False, "approved": is_approved}
    record = build_record(build_success(verdict=verdict, missing_contributors=missing))
    record.books |= {"bank-01": {}, "bank-02": {}}
    record.exchanges[1].request = request
    return extend_record(Event(99, "outage_start", "bank-01"), record=record)


def remove_job(time: float, callback_time: float = 101) -> Record:
    """With a retention of 5 s, a read at `time` finds no job."""
    record = replace(build_record(callback_time=callback_time), retention_seconds=5)
    return extend_record(build_exchange("read", time, 404, {}), record=record)


def refuse_after_failures(delay: float) -> Record:
    """Five checks with a timeout of 3 s get a 424, and the budget is exhausted `delay` later."""
    record = refuse_for_budget(5)
    *failures, refusal = record.exchanges[-6:]
    for exchange in failures:
        exchange.status, exchange.started_at, exchange.ended_at = 424, 101, 101.1
    refusal.started_at, refusal.ended_at = 101.1 + delay, 101.2 + delay
    return record


def refuse_after_signed_failures(timeout_ms: int) -> Record:
    """Five checks end in `input_out_of_range`, and the budget is exhausted 5 s later."""
    record = refuse_for_budget(5)
    for exchange in record.exchanges[-6:-1]:
        exchange.request = {**(exchange.request or {}), "timeout_ms": timeout_ms}
        exchange.status, exchange.started_at, exchange.ended_at = 202, 101, 101.1
        exchange.response = {**EXPIRED, "state": "failed", "error": "input_out_of_range"}
    return record


def expire_job(phase: str, acknowledged: Json = QUEUED) -> Record:
    record = build_record(EXPIRED, 103)
    record.exchanges[1].phase, record.exchanges[1].response = phase, acknowledged
    return record


def blame_bank(*stopped_agents: str) -> Record:
    """With two agents per bank, a 424 names bank-01."""
    problem = {"bank": "bank-01", "reason": "no_answer"}
    refusal = build_exchange("submit", 102, 424, problem, subject="k", phase="one_agent_down")
    outages = [Event(99, "outage_start", name) for name in stopped_agents]
    record = replace(build_record(), agents_per_bank=2)
    record.books["bank-01"] = {}
    return extend_record(refusal, *outages, record=record)


def audit_contribution(line: str) -> Record:
    record = replace(build_record(), audited_contributions={"bank-01": {line: ["first"]}})
    record.exchanges[1].request = {**REQUEST, "contributors": [BANK, "bank-01"]}
    record.books["bank-01"] = {}
    return record


def fail_over(start_time: float) -> Record:
    """The job's first attempt, at the bank's other agent, gets no answer."""
    attempt = build_exchange("submit", start_time, 503, {}, agent=1)
    return extend_record(attempt, record=replace(build_record(), agents_per_bank=2))


def refuse_under_overload(bank: str) -> Record:
    return add_exchange(
        "submit", 101, 429, {}, bank=bank, subject="k", phase="overload_by_one_bank"
    )


def add_page(route: Route, subject: str, *documents: Json, time: float = 102) -> Record:
    page = {"jobs": list(documents), "has_more": False}
    return add_exchange(route, time, 200, page, subject=subject)


def find_reference(subject: str, count: int, returned_reference: str = "loan") -> Record:
    """The job has the reference "loan", and a lookup of `subject` returns it `count` times."""
    result = build_success(reference=returned_reference)
    record = build_record(result)
    record.exchanges[1] = build_exchange(
        "submit",
        100,
        202,
        {**QUEUED, "reference": "loan"},
        request={**REQUEST, "reference": "loan"},
    )
    del record.exchanges[3]
    lookup = build_exchange("find_reference", 102, 200, {"jobs": [result] * count}, subject=subject)
    return extend_record(lookup, record=record)


def rotate_secret(secrets: list[str], switched_at: float) -> Record:
    """The callback at time 101 is signed with `secrets`. Each step of the rotation takes 2 s."""
    record = build_record()
    callback, timestamp = record.callbacks[0], datetime.fromtimestamp(101, UTC)
    signatures = [Webhook(secret).sign("job", timestamp, callback.body) for secret in secrets]
    callback.headers["webhook-signature"] = " ".join(signatures)
    rotation = SecretRotation(BANK, NEXT_SECRET, switched_at, switched_at + 2, switched_at + 4)
    return replace(record, secret_rotations=[rotation])


def extend_key_set(added_groups: list[int], *key_changes: Json) -> Record:
    """Each of `key_changes` makes a later key set, with a changed copy of the first key."""
    record = replace(build_record(), added_groups=added_groups)
    [key] = record.exchanges[0].response["keys"]
    key_sets = [build_exchange("jwks", 105, 200, {"keys": [key, key | x]}) for x in key_changes]
    return extend_record(*key_sets, record=record)


NEXT_SECRET = f"whsec_{base64.b64encode(bytes([1] * 24)).decode()}"
BOTH_SECRETS = [WEBHOOK_SECRET, NEXT_SECRET]
ADDED_KEY = {"kid": "group-1"}
WIDE_REQUEST = {"borrower_id": "b", "application": APPLICATION}
SOURCE_PROBLEM = {"bank": BANK, "reason": "source_unavailable"}
OTHER_REQUEST = {**REQUEST, "borrower_id": "c"}
APPROVAL = dict.fromkeys(VERDICT, True)
OTHER_KEY = Ed25519PrivateKey.from_private_bytes(bytes([1] * 32))
WRONG_RECORDS: dict[str, Callable[[], Record]] = {
    "P1 outcome lost without a recovery": lambda: lose_outcome(),
    "P1 outcome lost after its certification": lambda: lose_outcome(Event(102, "recovery", "")),
    "P1 lost job served again": lambda: lose_outcome(
        RECOVERY, build_exchange("read", 106, 200, build_success())
    ),
    "P1 lost job with two results": lambda: lose_outcome(RECOVERY, build_callback(EXPIRED, 104)),
    "P9 lost job charged": lambda: lose_outcome(
        RECOVERY, build_exchange("account", 106, 200, build_account(charged=1))
    ),
    "P1 lost job": lambda: add_exchange("read", 100.2, 404, {}),
    "P1 missing from an export": lambda: add_exchange("export", 111, 200, []),
    "P1 admitted again": lambda: add_exchange(
        "submit", 100.1, 202, {**QUEUED, "deadline": format_time(103.1)}
    ),
    "P1 removed before its retention": lambda: remove_job(105),
    "P1 removed before its callback": lambda: remove_job(107, callback_time=108),
    "P2 two terminal states": lambda: add_exchange("read", 104, 200, EXPIRED),
    "P2 expired with a receipt": lambda: build_record({**EXPIRED, "receipt": "a.b.cc"}, 103),
    "P3 late success": lambda: build_record(build_success(decided_at=format_time(103)), 104),
    "P3 backdated success": lambda: extend_record(
        build_exchange("read", 103.1, 200, {**QUEUED, "state": "leased"}),
        record=build_record(callback_time=104),
    ),
    "P3 early expiry": lambda: build_record({**EXPIRED, "decided_at": format_time(101)}),
    "P4 different repeat": lambda: extend_record(build_callback(build_success(), 102, ", ")),
    "P4 no callback": lambda: replace(build_record(), callbacks=[]),
    "P4 wrong signature": lambda: replace(build_record(), webhook_secrets={BANK: "whsec_AAAB"}),
    "P4 new secret missing": lambda: rotate_secret([WEBHOOK_SECRET], 100),
    "P4 former secret dropped early": lambda: rotate_secret([NEXT_SECRET], 100),
    "P4 former secret kept": lambda: rotate_secret(BOTH_SECRETS, 96),
    "P5 key of no added group": lambda: extend_key_set([], ADDED_KEY),
    "P5 added key changed": lambda: extend_key_set([1], ADDED_KEY, ADDED_KEY | {"use": "sig"}),
    "P5 fourth attempt": lambda: build_record(build_success(attempt=3)),
    "P5 wrong key": lambda: build_record(build_success(OTHER_KEY)),
    "P5 other request signed": lambda: build_record(build_success(request_key=VERDICT_KEY)),
    "P5 other verdict signed": lambda: build_record(build_success(bits=7)),
    "P5 other policy signed": lambda: replace(build_record(), policy={**POLICY, "digest": "bb"}),
    "P6 stored input": lambda: extend_record(Event(105, "leak", "a file has an amount")),
    "P6 read by another bank": lambda: add_exchange("read", 102, 200, build_success(), bank="x"),
    "P7 stale after a callback": lambda: add_exchange("read", 102, 200, QUEUED),
    "P7 queued after leased": lambda: add_exchange("read", 100.5, 200, QUEUED),
    "P8 refusal below the admitted load": lambda: add_exchange("submit", 101, 429, {}, subject="k"),
    "P8 late callback": lambda: build_record(callback_time=103.5),
    "P8 late after a failover": lambda: fail_over(97.9),
    "P9 both": lambda: add_exchange("account", 105, 200, build_account(charged=1, refunded=1)),
    "P9 neither": lambda: add_exchange("account", 105, 200, build_account()),
    "P9 still held": lambda: add_exchange("account", 105, 200, build_account(held=1)),
    "P9 refunded success": lambda: build_record(build_success(fee="refunded")),
    "P10 repeated nonce": add_second_job,
    "P11 wrong bit": lambda: build_record(build_success(bits=7, verdict=APPROVAL)),
    "P11 replaced book": lambda: change_book({}, 99),
    "P11 later book in the first attempt": lambda: read_later_book(0),
    "P11 later book in the only collection": lambda: read_later_book_after_fault(["first"]),
    "P11 refused book": lambda: change_book(None, 99),
    "P11 incomplete approval": lambda: omit_banks(["bank-01"], WIDE_REQUEST, is_approved=True),
    "inputs lost": lambda: expire_job("inputs"),
    "fairness refusal below the share": lambda: refuse_under_overload("bank-01"),
    "blame no outage": blame_bank,
    "blame one agent down": lambda: blame_bank("bank-01"),
    "audit other job": lambda: audit_contribution(f"{BANK} other"),
    "absences one agent down": lambda: replace(
        omit_banks(["bank-01"], WIDE_REQUEST), agents_per_bank=2
    ),
    "absences outage after the result": lambda: fail_after_acknowledgement(100.6, 1),
    "absences outage after the only lease": lambda: fail_after_acknowledgement(
        100.4, 0, "webhook error at bank-00"
    ),
    "absences listed contributor": lambda: omit_banks(["bank-01"], REQUEST),
    "absences two of three": lambda: omit_banks(["bank-01", "bank-02"], WIDE_REQUEST),
    "absences no outage": lambda: omit_banks(["bank-02"], WIDE_REQUEST),
    "books valid but refused": lambda: add_exchange("submit", 102, 424, SOURCE_PROBLEM),
    "idempotency two bodies": lambda: add_exchange(
        "submit", 100.1, 202, QUEUED, request=OTHER_REQUEST
    ),
    "idempotency refused retry": lambda: add_exchange("submit", 102, 429, {}),
    "idempotency false conflict": lambda: add_exchange("submit", 102, 422, {}),
    "idempotency refused but saved": lambda: extend_record(
        build_callback({**EXPIRED, "job_id": "refused"}, 104)
    ),
    "keys acknowledged job missing": lambda: add_page("find_key", "key"),
    "keys job of another key": lambda: add_page("find_key", "other", build_success()),
    "references job missing": lambda: find_reference("loan", 0),
    "references job repeated": lambda: find_reference("loan", 2),
    "references job of another reference": lambda: find_reference("other", 1),
    "references changed": lambda: find_reference("loan", 1, "other"),
    "feeds job missing": lambda: add_page("list", ""),
    "feeds job repeated": lambda: add_page("list", "", build_success(), build_success()),
    "budget exceeded": exceed_budget,
    "budget exceeded after a second attempt": lambda: query_after_attempts(1, 202),
    "budget exhausted by one attempt": lambda: query_after_attempts(0, 424),
    "budget exhausted early": lambda: refuse_for_budget(3),
    "budget exhausted early without a fault": lambda: refuse_for_budget(4, has_fault=False),
    "budget exhausted by a crash": lambda: refuse_for_budget(2, query_budget=3),
    "budget unused and refused": lambda: refuse_for_budget(0, agents_per_bank=2),
    "budget kept for signed failures": lambda: refuse_after_signed_failures(700),
    "budget not refunded": lambda: refuse_after_failures(5.1),
    "failover too long": lambda: delay_acknowledgement(0.51),
    "recovery crash": lambda: extend_record(Event(101, "exit", "worker:0:0 exited")),
    "recovery internal error": lambda: add_exchange("read", 102, 500, {}),
}


def test_correct_record_passes_after_saving(tmp_path: Path) -> None:
    record = extend_record(
        build_exchange("submit", 100.05, 422, {}, request=OTHER_REQUEST),
        build_exchange("read", 100.35, 200, QUEUED),
        build_exchange("read", 102, 404, {}, bank="bank-01"),
        build_exchange("submit", 104, 202, build_success()),
        build_exchange("account", 105, 200, build_account(charged=1)),
        build_callback(build_success(), 106),
    )
    record.save(tmp_path / "record.json")
    assert find_violations(History(Record.load(tmp_path / "record.json"))) == {}


def test_records_at_the_limits_pass() -> None:
    assert "budget" not in find_violations(History(refuse_for_budget(5)))
    assert "budget" not in find_violations(History(refuse_after_failures(4.9)))
    assert "budget" not in find_violations(History(refuse_for_budget(3, query_budget=3)))
    assert "budget" not in find_violations(History(refuse_for_budget(1, agents_per_bank=2)))
    assert "budget" not in find_violations(History(refuse_after_signed_failures(900)))
    assert "inputs" not in find_violations(History(expire_job("inputs", EXPIRED)))
    assert "fairness" not in find_violations(History(refuse_under_overload(BANK)))
    assert "blame" not in find_violations(History(blame_bank("bank-01", "bank-01:1")))
    assert "blame" not in find_violations(History(blame_bank(BANK)))
    assert "audit" not in find_violations(History(audit_contribution(f"{BANK} job")))
    assert "P8" not in find_violations(History(fail_over(98.1)))
    assert "P1" not in find_violations(History(remove_job(106)))
    assert "P11" not in find_violations(History(change_book(None, 100.05)))
    incomplete = omit_banks(["bank-01"], WIDE_REQUEST)
    assert not {"P11", "absences"} & find_violations(History(incomplete)).keys()
    refusal = change_book(None, 101, add_exchange("submit", 102, 424, SOURCE_PROBLEM))
    assert "books" not in find_violations(History(refusal))
    assert not {"P1", "P2", "P9"} & find_violations(History(lose_outcome(RECOVERY))).keys()
    erased = build_exchange("submit", 100, 503, {}, subject="erased", phase=ERASED_PHASE)
    erased_callback = build_callback({**EXPIRED, "job_id": "erased"}, 104)
    assert find_violations(History(extend_record(erased, erased_callback))) == {}
    assert "failover" not in find_violations(History(delay_acknowledgement(0.49)))


def test_correct_lookups_and_changes_pass() -> None:
    for record in (
        add_page("find_key", "key", build_success()),
        add_page("find_key", "key", time=100),
        add_page("list", "", build_success()),
        add_page("list", "", time=100.4),
        find_reference("loan", 1),
        find_reference("other", 0),
        rotate_secret([WEBHOOK_SECRET], 102),
        rotate_secret(BOTH_SECRETS, 100),
        rotate_secret([NEXT_SECRET], 96),
        extend_key_set([1], ADDED_KEY, ADDED_KEY),
    ):
        assert find_violations(History(record)) == {}


@pytest.mark.parametrize("name", WRONG_RECORDS)
def test_wrong_record_is_rejected(name: str) -> None:
    assert name.split()[0] in find_violations(History(WRONG_RECORDS[name]()))


@pytest.mark.parametrize(
    "content",
    [
        b"income=9876543210,",
        bytes.fromhex("ea16b04c02") + bytes(4096),
        bytes.fromhex("000000024cb016ea"),
        bytes.fromhex("eaadc0e524"),
        b"".join(int(digit).to_bytes(8, "little") for digit in f"{9876543210:012o}"[::-1]),
        b"borrower-1",
    ],
    ids=["decimal", "little-endian", "big-endian", "varint", "digits", "borrower ID"],
)
def test_planted_leak_is_found(tmp_path: Path, content: bytes) -> None:
    patterns = build_patterns([9876543210], "borrower-")
    (tmp_path / "clean").write_bytes(b"9876543211")
    (tmp_path / "leaking").write_bytes(b"x" + content)
    assert len(list(find_leaks(tmp_path, patterns))) == 1


def test_seed_in_two_files_is_found(tmp_path: Path) -> None:
    seed, paths = bytes(range(16)), [tmp_path / name for name in "abc"]
    for path, content in zip(paths, [seed, b"x" + seed, seed[:-1] + b"y"], strict=True):
        path.write_bytes(content)
    assert len(list(find_shared_seeds(paths))) == 1


def test_job_that_is_collected_again_reads_later_books_and_costs_another_unit() -> None:
    for record in read_later_book(1), read_later_book_after_fault(["first", "second"]):
        assert "P11" not in find_violations(History(record))
    for record in (
        fail_after_acknowledgement(100.4, 1),
        fail_after_acknowledgement(100.4, 0, "kill worker:0:0"),
    ):
        assert "absences" not in find_violations(History(record))
    for record in query_after_attempts(1, 424), query_after_attempts(0, 202):
        assert "budget" not in find_violations(History(record))
