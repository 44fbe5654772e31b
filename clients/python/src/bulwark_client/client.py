"""The HTTP client."""

import random
import re
import ssl
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import asdict
from datetime import datetime
from queue import Empty, SimpleQueue
from threading import Thread
from typing import Any, Self
from urllib.parse import quote

import httpx

from .errors import (
    ApiError,
    BulwarkError,
    InvalidArgumentError,
    OutcomeLostError,
    OutcomeUnknownError,
)
from .models import (
    Account,
    Application,
    Hold,
    HoldRequest,
    Job,
    PolicyId,
    Priority,
    Statement,
    select_fields,
)

_WAIT_MS = 10_000
_REQUEST_TIMEOUT_SECONDS = 30.0
_DEFAULT_TIMEOUT_MS = 3000
_MAX_TIMEOUT_MS = 60_000
# When the next agent is asked. Also the timeout of the first round, which doubles in each round.
_FAILOVER_DELAY_SECONDS = 1.0
_FIRST_RETRY_DELAY_SECONDS = 0.1
_PAGE_SIZE = 500
_HEADER_VALUE = re.compile(r"[^\x00-\x20\x7f]+([ \t]+[^\x00-\x20\x7f]+)*")


class Client:
    """A connection to one bank's agents. It can be shared between threads.

    `url` is one agent's URL, or a list of several. Every call is idempotent, so a request that gets
    a 5xx status or no answer is sent to the next agent, up to `max_attempt_count` times to each. A
    request that gets 429 is repeated for up to `overload_timeout_seconds`. `ssl_context` replaces
    the default CA certificates.
    """

    def __init__(
        self,
        url: str | Sequence[str],
        api_token: str,
        *,
        max_attempt_count: int = 6,
        overload_timeout_seconds: float = 5.0,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        base_urls = [_parse_base_url(text) for text in ([url] if isinstance(url, str) else url)]
        if not base_urls:
            raise InvalidArgumentError("url must not be an empty list")
        _validate_header_value("api_token", api_token)
        if not api_token.isascii():
            raise InvalidArgumentError("api_token has a character that is not ASCII")
        self._base_urls = [str(base_url).rstrip("/") for base_url in base_urls]
        self._agent_index = 0
        self._overload_timeout_seconds = overload_timeout_seconds
        self._max_attempt_count = max_attempt_count
        self._http = httpx.Client(
            headers={"Authorization": f"Bearer {api_token}"},
            verify=ssl_context or True,
            # Requests that wait at a paused agent must not use up the connections for the next.
            limits=httpx.Limits(max_connections=None, max_keepalive_connections=20),
            # A proxy from the environment would see plain HTTP requests, with their amounts.
            trust_env=all(base_url.scheme == "https" for base_url in base_urls),
        )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Closes the connections."""
        self._http.close()

    def submit_check(
        self,
        *,
        idempotency_key: str | None = None,
        borrower_id: str,
        co_borrower_ids: Sequence[str] = (),
        contributors: Sequence[str] | None = None,
        application: Application,
        timeout_ms: int | None = None,
        policy: str | None = None,
        reference: str | None = None,
        hold: HoldRequest | None = None,
        priority: Priority | None = None,
        callback: bool | None = None,
        wait: bool = False,
    ) -> Job:
        """Submits a loan check. The same `idempotency_key` and arguments return the same job.

        Without `contributors`, every bank is asked. If one cannot answer, the job names it in
        `missing_contributors` and is not approved. `reference` is the bank's own name for the
        check, which no other bank and no replica can read. `co_borrower_ids` makes the check a
        joint one, and `hold` makes every other check count the application. With `wait`, the call
        returns the terminal job, usually in one request.

        Without `idempotency_key`, the call uses one from `issue_idempotency_key`. An exception
        has it, and a repeat of the call must pass it.
        """
        if idempotency_key is None:
            idempotency_key = self.issue_idempotency_key()
        _validate_header_value("idempotency_key", idempotency_key)
        if isinstance(co_borrower_ids, str):
            raise InvalidArgumentError("co_borrower_ids must be a list of IDs, not a str")
        body = {
            "borrower_id": borrower_id,
            "co_borrower_ids": list(co_borrower_ids) or None,
            "contributors": None if contributors is None else list(contributors),
            "application": application.to_document(),
            "timeout_ms": timeout_ms,
            "policy": policy,
            "reference": reference,
            "hold": None if hold is None else asdict(hold),
            "priority": priority,
            "callback": callback,
        }
        body = {name: value for name, value in body.items() if value is not None}
        headers = {"Idempotency-Key": idempotency_key.encode()}
        # The agent refuses any other `timeout_ms` at once.
        wait_ms = _DEFAULT_TIMEOUT_MS
        if isinstance(timeout_ms, int) and 0 < timeout_ms <= _MAX_TIMEOUT_MS:
            wait_ms = timeout_ms
        try:
            document = self._request(
                "POST",
                "/v1/checks",
                params={"wait_ms": wait_ms} if wait else None,
                json=body,
                headers=headers,
                wait_seconds=wait_ms / 1000,
            )
        except BulwarkError as error:
            error.idempotency_key = idempotency_key
            raise
        job = Job.from_document(document)
        try:
            return self.wait_for_job(job.job_id) if wait and not job.is_terminal else job
        except OutcomeLostError:
            raise
        except BulwarkError as error:
            # An `ApiError` would say that nothing was saved.
            unknown = OutcomeUnknownError(
                f"job {job.job_id} is saved, but the wait failed: {error}"
            )
            unknown.idempotency_key = idempotency_key
            raise unknown from error

    def issue_idempotency_key(self) -> str:
        """Returns a new key that belongs to a healthy shard. The agent stores nothing."""
        key: str = self._request("POST", "/v1/idempotency-keys")["idempotency_key"]
        return key

    def get_job(self, job_id: str, *, wait_ms: int = 0) -> Job:
        """Returns a job, after waiting up to `wait_ms` for its terminal state."""
        document = self._request(
            "GET",
            _get_job_path(job_id),
            params={"wait_ms": wait_ms},
            wait_seconds=wait_ms / 1000,
        )
        return Job.from_document(document)

    def find_job(self, idempotency_key: str) -> Job | None:
        """Returns the job that is saved under `idempotency_key`, in any state, or `None`."""
        _validate_header_value("idempotency_key", idempotency_key)
        page = self._request("GET", "/v1/checks", params={"idempotency_key": idempotency_key})
        return next(map(Job.from_document, page["jobs"]), None)

    def wait_for_job(self, job_id: str) -> Job:
        """Returns a job once it is terminal, which it is by its deadline."""
        while True:
            job = self.get_job(job_id, wait_ms=_WAIT_MS)
            if job.is_terminal:
                return job

    def list_jobs(
        self,
        *,
        decided_from: datetime | None = None,
        decided_before: datetime | None = None,
        reference: str | None = None,
    ) -> Iterator[Job]:
        """Iterates over all terminal jobs, or those with `reference`, oldest decision first."""
        parameters = _format_period(decided_from, decided_before)
        if reference is not None:
            parameters["reference"] = reference
        while True:
            page = self._request("GET", "/v1/checks", params={"limit": _PAGE_SIZE, **parameters})
            yield from map(Job.from_document, page["jobs"])
            if not page["has_more"]:
                return
            parameters["cursor"] = page["next_cursor"]

    def redeliver_callback(self, job_id: str) -> Job:
        """Asks for a terminal job's callback again."""
        return Job.from_document(self._request("POST", f"{_get_job_path(job_id)}/redeliver"))

    def find_hold(self, hold_id: str) -> Hold | None:
        """Returns a hold, or `None` if it does not count: it is released, expired or booked."""
        try:
            return Hold.from_document(self._request("GET", _get_hold_path(hold_id)))
        except ApiError as error:
            if error.code != "hold_not_found":
                raise
            return None

    def list_holds(self) -> Iterator[Hold]:
        """Iterates over the holds that count, by `id`."""
        after: str | None = ""
        while after is not None:
            page = self._request("GET", "/v1/holds", params={"limit": _PAGE_SIZE, "after": after})
            yield from map(Hold.from_document, page["holds"])
            after = page["next_after"]

    def fund_hold(self, hold_id: str, *, loan_id: str | None = None) -> Hold:
        """Makes a hold count until the bank's book has `loan_id`, which defaults to `hold_id`."""
        body = {} if loan_id is None else {"loan_id": loan_id}
        return Hold.from_document(self._change_hold(hold_id, "POST", "/fund", {}, json=body))

    def delete_hold(self, hold_id: str, *, force: bool = False) -> None:
        """Releases a hold. A funded one needs `force`."""
        self._change_hold(hold_id, "DELETE", "", {"force": True} if force else {})

    def get_account(self, *, allow_partial: bool = False) -> Account:
        """Returns the bank's fee totals. With `allow_partial`, they omit shards that are down."""
        parameters = {"allow_partial": True} if allow_partial else {}
        document = self._request("GET", "/v1/account", params=parameters)
        document["missing_shards"] = tuple(document.get("missing_shards", ()))
        return Account(**select_fields(Account, document))

    def get_statement(
        self, *, decided_from: datetime | None = None, decided_before: datetime | None = None
    ) -> Statement:
        """Returns the fees of the retained jobs that were decided in a period."""
        parameters = _format_period(decided_from, decided_before)
        document = self._request(
            "GET", "/v1/statement", params=parameters, wait_seconds=_REQUEST_TIMEOUT_SECONDS
        )
        return Statement.from_document(document)

    def list_banks(self) -> list[str]:
        """Returns the names of the member banks, in ascending order."""
        return [bank["id"] for bank in self._request("GET", "/v1/banks")["banks"]]

    def get_policy_file(self, policy: PolicyId) -> dict[str, Any]:
        """Returns the file of a job's `policy`, which `verify_job` needs for a payoff."""
        for document in self._request("GET", "/v1/policies")["policies"]:
            if PolicyId(**select_fields(PolicyId, document)) == policy:
                return dict(document["file"])
        raise BulwarkError(f"the agent has no file of {policy}")

    def get_jwks(self) -> dict[str, Any]:
        """Returns the key set for `verify_job`."""
        return self._request("GET", "/.well-known/jwks.json")

    def _change_hold(
        self, hold_id: str, method: str, suffix: str, parameters: dict[str, Any], **arguments: Any
    ) -> dict[str, Any]:
        """Names the hold's revision, so that a copy that outlasts this call changes nothing.

        It takes a newer revision only after a definite refusal, so it changes at most one hold.
        """
        path = _get_hold_path(hold_id) + suffix
        for _ in range(self._max_attempt_count):
            hold = self.find_hold(hold_id)
            # Without a hold, the request still completes a deletion whose outcome was unknown.
            revision = hold.revision if hold else "none"
            try:
                return self._request(
                    method, path, params={**parameters, "revision": revision}, **arguments
                )
            except ApiError as error:
                if error.code != "hold_changed":
                    raise
            except OutcomeUnknownError as error:
                cause = error.__cause__
                is_changed = isinstance(cause, ApiError) and cause.code == "hold_changed"
                if not (method == "DELETE" and is_changed and hold and self._is_replaced(hold)):
                    raise
                return {}
        raise OutcomeUnknownError(
            f"{method} {path} has an unknown outcome: the hold keeps changing"
        )

    def _is_replaced(self, hold: Hold) -> bool:
        """Returns whether every claim of `hold` has ended."""
        current = self.find_hold(hold.id)
        return current is None or set(current.job_ids).isdisjoint(hold.job_ids)

    def _request(
        self, method: str, path: str, *, wait_seconds: float = 0, **arguments: Any
    ) -> dict[str, Any]:
        """Repeats a request that got 429 after its `retry_after_ms`, until the overload timeout."""
        end_time = time.monotonic() + self._overload_timeout_seconds
        while True:
            try:
                return self._send_to_agents(method, path, wait_seconds, arguments)
            except ApiError as error:
                # The jitter keeps the refused clients from returning together.
                delay_seconds = (error.retry_after_ms or 1000) / 1000 * random.uniform(1, 1.5)
                if error.status != 429 or time.monotonic() + delay_seconds > end_time:
                    raise
            time.sleep(delay_seconds)

    def _send_to_agents(
        self, method: str, path: str, wait_seconds: float, arguments: Mapping[str, Any]
    ) -> dict[str, Any]:
        """Tries the agents in rounds. A healthy agent can take `wait_seconds` to answer."""
        cause: Exception | None = None
        may_have_effect = False
        for round_index in range(self._max_attempt_count):
            if round_index > 0:
                time.sleep(_FIRST_RETRY_DELAY_SECONDS * 2 ** (round_index - 1))
            timeout_seconds = _REQUEST_TIMEOUT_SECONDS
            if len(self._base_urls) > 1 and round_index < self._max_attempt_count - 1:
                timeout_seconds = min(timeout_seconds, _FAILOVER_DELAY_SECONDS * 2**round_index)
            round_arguments = {**arguments, "timeout": timeout_seconds + wait_seconds}
            refusal: ApiError | None = None
            has_timeout = False
            for index, response in self._run_round(method, path, round_arguments):
                if isinstance(response, httpx.TransportError):
                    cause = response
                    has_timeout |= isinstance(cause, httpx.ReadTimeout)
                    may_have_effect |= not isinstance(
                        cause, httpx.ConnectError | httpx.ConnectTimeout
                    )
                elif response.is_server_error:
                    detail = _parse_problem(response).get("detail")
                    cause = BulwarkError(f"HTTP {response.status_code}: {detail}")
                    may_have_effect = True
                elif response.is_success:
                    self._agent_index = index
                    document: dict[str, Any] = response.json() if response.content else {}
                    return document
                else:
                    refusal = ApiError(response.status_code, _parse_problem(response))
                    if refusal.code == "outcome_lost":
                        raise OutcomeLostError(refusal.status, _parse_problem(response))
                    # Only a conflict shows that an earlier attempt can no longer be saved.
                    is_final_read = method == "GET" and refusal.status != 429
                    if is_final_read or refusal.code == "idempotency_conflict":
                        raise refusal
            if refusal is not None and (method == "GET" or not may_have_effect):
                raise refusal
            cause = refusal or cause
            # Each further round would wait for the silent agent again.
            if has_timeout and refusal is not None and refusal.status != 429:
                break
        raise OutcomeUnknownError(f"{method} {path} has an unknown outcome: {cause}") from cause

    def _run_round(
        self, method: str, path: str, arguments: Mapping[str, Any]
    ) -> Iterator[tuple[int, httpx.Response | httpx.TransportError]]:
        """Yields each agent's index and result, starting with the agent that succeeded last.

        The next agent is asked after a failure or the failover delay. Earlier requests stay
        open, since only their answers can make a refusal definite.
        """
        results: SimpleQueue[tuple[int, httpx.Response | Exception]] = SimpleQueue()

        def send_request(index: int) -> None:
            try:
                url = self._base_urls[index] + path
                results.put((index, self._http.request(method, url, **arguments)))
            except Exception as error:
                results.put((index, error))

        agent_count, first_index = len(self._base_urls), self._agent_index
        asked_count, started_count, finished_count = agent_count, 0, 0
        while finished_count < asked_count:
            if started_count < asked_count:
                index = (first_index + started_count) % agent_count
                Thread(target=send_request, args=(index,), daemon=True).start()
                started_count += 1
            try:
                index, result = results.get(timeout=_FAILOVER_DELAY_SECONDS)
            except Empty:
                continue
            if not isinstance(result, httpx.Response | httpx.TransportError):
                raise result
            if isinstance(result, httpx.Response) and not result.is_server_error:
                asked_count = started_count
            finished_count += 1
            yield index, result


def _parse_problem(response: httpx.Response) -> dict[str, Any]:
    is_problem = response.headers.get("Content-Type") == "application/problem+json"
    problem: dict[str, Any] = response.json() if is_problem else {}
    problem["request_id"] = response.headers.get("Request-Id")
    # A gateway in front of the agent sends only the header.
    if (retry_after := response.headers.get("Retry-After", "")).isdecimal():
        problem.setdefault("retry_after_ms", 1000 * int(retry_after))
    return problem


def _format_period(
    decided_from: datetime | None, decided_before: datetime | None
) -> dict[str, str]:
    period = {"decided_from": decided_from, "decided_before": decided_before}
    return {name: at.astimezone().isoformat() for name, at in period.items() if at}


def _parse_base_url(url: str) -> httpx.URL:
    # The parser's exception quotes the URL, which can be a secret in the wrong argument.
    with suppress(httpx.InvalidURL):
        parsed = httpx.URL(url)
        if parsed.scheme in ("http", "https") and parsed.host and not parsed.userinfo:
            return parsed
    raise InvalidArgumentError("url must be an http or https URL without credentials")


def _validate_header_value(name: str, value: object) -> None:
    """The HTTP library would quote an invalid header, in an error that looks like a network's."""
    if not isinstance(value, str) or not _HEADER_VALUE.fullmatch(value):
        raise InvalidArgumentError(
            f"{name} must be a non-empty str, with no line break or other control character"
            " and no space at either end"
        )


def _get_job_path(job_id: str) -> str:
    return f"/v1/checks/{quote(job_id, safe='')}"


def _get_hold_path(hold_id: str) -> str:
    # A URL cannot have these as a segment, so the request would go to another route.
    if hold_id in ("", ".", ".."):
        raise InvalidArgumentError('hold_id must not be "", "." or ".."')
    return f"/v1/holds/{quote(hold_id, safe='')}"
