"""What loan desks do: submit, repeat, retry, poll and reconcile."""

import asyncio
import copy
import itertools
from collections.abc import Callable, Container, Coroutine
from random import Random

from .history import REFUND_DELAY_SECONDS
from .record import DEFAULT_TIMEOUT_MS, ERASED_PHASE, Exchange, Json, Route
from .recorder import Recorder
from .workload import BORROWER_PREFIX, OUT_OF_RANGE_BORROWER, REFERENCE_PREFIX, Workload

RETRY_INTERVAL_SECONDS = 0.3
RESOLUTION_TIMEOUT_SECONDS = 60
# After this time without an answer, a desk repeats its submission at the bank's next agent.
FAILOVER_SECONDS = 0.3
FLOOD_BODY_COUNT = 100
REFERENCE_COUNT = 50
POLL_DELAYS_SECONDS = (0.0, 0.01, 0.05, 0.2, 0.5)


class Clients:
    """Drives all banks, open loop."""

    def __init__(self, recorder: Recorder, workload: Workload, random: Random) -> None:
        self.recorder = recorder
        # Maps each acknowledged job's ID to its bank.
        self.submitters: dict[str, str] = {}
        self._workload = workload
        self._random = random
        self._key_numbers = itertools.count()
        self._borrower_numbers = itertools.count()
        self._acknowledged: list[Exchange] = []
        self._unanswered: list[Exchange] = []
        self._cursors: dict[str, str] = {}

    async def generate_load(
        self, rate: float, duration: float, *, is_varied: bool, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> None:
        """Starts `rate` checks per second for `duration` seconds, and waits for them to end.

        With `is_varied`, checks have short deadlines, repeated keys and conflicting bodies.
        """

        async def run_plain_check(random: Random) -> None:
            await self._submit_with_failover(*self.draw_submission(random, timeout_ms))

        run_check = self._run_varied_check if is_varied else run_plain_check
        await self._start_checks(rate, duration, run_check)

    async def generate_repeated_load(self, rate: float, duration: float, timeout_ms: int) -> None:
        """Like plain load, but half of the keys go to all agents at once, and old keys return."""

        async def run_check(random: Random) -> None:
            bank, key, body = self.draw_submission(random, timeout_ms)
            agents = range(self.recorder.record.agents_per_bank)
            if random.random() < 0.5:
                await asyncio.gather(*(self.submit(bank, key, body, agent) for agent in agents))
            else:
                await self._submit_with_failover(bank, key, body)
            if earlier := self._draw_acknowledged(random):
                await self.submit(earlier.bank, earlier.subject, earlier.request or {})
            await self._revisit_job(random)

        await self._start_checks(rate, duration, run_check)

    async def read_feed(self, bank: str) -> bool:
        """Lists the jobs of `bank` from its last cursor. Returns whether it reached the end."""
        while True:
            page = await self.recorder.send_request("list", bank, self._cursors.get(bank, ""))
            if page.status != 200:
                return False
            self._cursors[bank] = page.response["next_cursor"]
            if not page.response["has_more"]:
                return True

    async def generate_flood(
        self, banks: list[str], rate: float, duration: float, timeout_ms: int
    ) -> None:
        """Like plain load from `banks`, but reuses bodies, since drawing one takes 2 ms."""
        bodies = [
            self.draw_submission(self._random, timeout_ms)[2] for _ in range(FLOOD_BODY_COUNT)
        ]

        async def run_check(random: Random) -> None:
            await self.submit(random.choice(banks), self._draw_key(), random.choice(bodies))

        await self._start_checks(rate, duration, run_check)

    async def _start_checks(
        self,
        rate: float,
        duration: float,
        run_check: Callable[[Random], Coroutine[None, None, None]],
    ) -> None:
        random, start_time = Random(self._random.random()), self.recorder.get_time()
        async with asyncio.TaskGroup() as tasks:
            offset = 0.0
            while (offset := offset + random.expovariate(rate)) < duration:
                await asyncio.sleep(start_time + offset - self.recorder.get_time())
                tasks.create_task(run_check(Random(random.random())))

    async def probe_budgets(
        self, rate: float, duration: float, stopped_bank: str | None = None
    ) -> None:
        """Starts about `rate` checks per second, in series that ask about one borrower each.

        With `stopped_bank`, a series first spends its budget on checks that this bank makes fail.
        """
        random, probe_count = Random(self._random.random()), 2 * self.recorder.record.query_budget

        async def probe_borrower(random: Random, borrower_id: str) -> None:
            bank, _, body = self.draw_submission(random)
            # The refusal of a second contributor would hide that the first has lost its count.
            body |= {"borrower_id": borrower_id, "contributors": body["contributors"][:1]}
            if stopped_bank:
                contributor = random.choice(self._workload.submitters)
                body["contributors"] = [contributor]
                changes = {"contributors": [contributor, stopped_bank], "timeout_ms": 500}
                for _ in range(self.recorder.record.query_budget):
                    await self.submit(bank, self._draw_key(), body | changes)
                await asyncio.sleep(0.5 + REFUND_DELAY_SECONDS)
            for _ in range(probe_count):
                await self._submit_with_failover(bank, self._draw_key(), body)
                await asyncio.sleep(random.choice(POLL_DELAYS_SECONDS))

        async with asyncio.TaskGroup() as tasks:
            for _ in range(round(rate * duration / probe_count)):
                borrower_id = f"{BORROWER_PREFIX}{next(self._borrower_numbers)}"
                tasks.create_task(probe_borrower(Random(random.random()), borrower_id))
                await asyncio.sleep(probe_count / rate)

    async def probe_out_of_range_refunds(self) -> None:
        """Each bank spends two budgets on signed failures, then asks without the failing book."""
        failing_bank, *banks = self._workload.banks
        budget = self.recorder.record.query_budget

        async def probe_borrower(bank: str, contributor: str) -> None:
            _, _, body = self.draw_submission(self._random)
            body |= {"borrower_id": OUT_OF_RANGE_BORROWER, "contributors": [contributor]}
            changes = {"contributors": [failing_bank, contributor], "timeout_ms": 700}
            for _ in range(2):
                for _ in range(budget):
                    await self.submit(bank, self._draw_key(), body | changes)
                await asyncio.sleep(0.7 + REFUND_DELAY_SECONDS)
            for _ in range(2 * budget):
                await self.submit(bank, self._draw_key(), body)

        await asyncio.gather(*map(probe_borrower, banks, banks[1:]))

    async def send_burst(self, count: int, timeout_ms: int) -> None:
        """Submits `count` checks at once from one bank."""
        _, _, body = self.draw_submission(Random(self._random.random()), timeout_ms)
        bank = self._workload.banks[0]
        await asyncio.gather(*(self.submit(bank, self._draw_key(), body) for _ in range(count)))

    async def resolve_unanswered(self) -> None:
        """Retries each submission with an unknown outcome until it has a job or a conflict.

        A contributor whose budget is exhausted refuses a key without a job for good.
        """
        answered_keys = {exchange.subject for exchange in self._acknowledged}
        semaphore = asyncio.Semaphore(4)

        async def resolve_submission(exchange: Exchange) -> None:
            async with semaphore:
                body = {**(exchange.request or {}), "timeout_ms": 10_000}
                await self.retry_request(
                    "submit", exchange.bank, exchange.subject, body, statuses=(202, 422)
                )

        unanswered = [item for item in self._unanswered if item.subject not in answered_keys]
        await asyncio.gather(*map(resolve_submission, unanswered))

    async def retry_request(
        self,
        route: Route,
        bank: str,
        subject: str = "",
        body: Json | None = None,
        statuses: Container[int | None] = (200, 404),
    ) -> None:
        """Repeats a request until it has one of `statuses`. Raises `TimeoutError` otherwise."""
        deadline = self.recorder.get_time() + RESOLUTION_TIMEOUT_SECONDS
        while True:
            exchange = await self.recorder.send_request(route, bank, subject, body)
            self._remember_job(exchange)
            if exchange.status in statuses or exchange.status == 410 or exchange.is_over_budget:
                return
            if exchange.ended_at > deadline:
                raise TimeoutError(f"{route} at {bank} still returns {exchange.response}")
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    async def read_recent_jobs(self, since: float) -> None:
        """Reads each job that may have been live at `since`, and forgets those that are lost."""
        for item in list(self._acknowledged):
            if since - 1 < item.ended_at + item.timeout_seconds and item.started_at < since:
                await self.retry_request("read", item.bank, item.response["job_id"])

    def _draw_key(self) -> str:
        return f"key-{next(self._key_numbers)}"

    def draw_submission(
        self, random: Random, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> tuple[str, str, Json]:
        """Returns a bank, a new key and a body, which omits a default `timeout_ms`."""
        record = self.recorder.record
        # Each policy, including the default one, is equally likely.
        name = random.choice([None, *record.named_policies]) if record.named_policies else None
        selection = {"policy": name} if name else {}
        body = self._workload.draw_request(random, record.get_policy(selection)) | selection
        if timeout_ms != DEFAULT_TIMEOUT_MS:
            body["timeout_ms"] = timeout_ms
        key = self._draw_key()
        # Several checks share each reference, and some have none.
        if (number := Random(key).randrange(2 * REFERENCE_COUNT)) < REFERENCE_COUNT:
            body["reference"] = f"{REFERENCE_PREFIX}{number}"
        return random.choice(self._workload.submitters), key, body

    def _draw_acknowledged(self, random: Random) -> Exchange | None:
        """Returns an earlier 202, often one of the newest."""
        if not self._acknowledged:
            return None
        return random.choice(self._acknowledged[-random.choice([5, 100, 10**9]) :])

    def draw_lookups(self, random: Random) -> list[tuple[Route, str, str]]:
        """Returns the lookups of an earlier job's key and reference, by its bank and by another."""
        if not (earlier := self._draw_acknowledged(random)):
            return []
        reference = (earlier.request or {}).get("reference", f"{REFERENCE_PREFIX}unused")
        lookups: list[tuple[Route, str, str]] = []
        for bank in earlier.bank, random.choice(self._workload.submitters):
            lookups += [("find_key", bank, earlier.subject), ("find_reference", bank, reference)]
        return lookups

    def _remember_job(self, exchange: Exchange) -> None:
        if exchange.route == "submit" and exchange.status == 202:
            self.submitters[exchange.response["job_id"]] = exchange.bank
            self._acknowledged.append(exchange)
        elif exchange.status == 410:
            self.submitters.pop(exchange.response["job_id"], None)

    async def submit(self, bank: str, key: str, body: Json, agent: int | None = None) -> Exchange:
        exchange = await self.recorder.send_request("submit", bank, key, body, agent=agent)
        if exchange.phase == ERASED_PHASE:
            return exchange
        self._remember_job(exchange)
        if exchange.status is None or exchange.status >= 500:
            self._unanswered.append(exchange)
        return exchange

    async def _submit_with_failover(self, bank: str, key: str, body: Json) -> None:
        """Tries each agent of `bank` once, and leaves the requests to slow agents open."""
        agent_count = self.recorder.record.agents_per_bank
        async with asyncio.TaskGroup() as tasks:
            for agent in Random(key).sample(range(agent_count), agent_count):
                attempt = tasks.create_task(self.submit(bank, key, body, agent))
                await asyncio.wait([attempt], timeout=FAILOVER_SECONDS)
                if attempt.done() and attempt.result().status not in (None, 503):
                    break

    async def _run_varied_check(self, random: Random) -> None:
        bank, key, body = self.draw_submission(random)
        body["timeout_ms"] = random.choice([200, random.randint(200, 700), 3000, 3000, 8000])
        repeat = {**body, "timeout_ms": 2000}
        if "contributors" in body:
            repeat["contributors"] = body["contributors"][::-1]
        bodies = random.choices(
            [[body], [body, body, repeat], [body, _change_amount(body)]], [70, 15, 15]
        )[0]
        await asyncio.gather(
            *(self._submit_and_poll(Random(random.random()), bank, key, item) for item in bodies),
            self._revisit_job(random),
        )

    async def _submit_and_poll(self, random: Random, bank: str, key: str, body: Json) -> None:
        for _ in range(random.randint(1, 4)):
            exchange = await self.submit(bank, key, body)
            if exchange.status in (202, 422):
                break
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)
        if exchange.status != 202:
            return
        job_id = exchange.response["job_id"]
        # The last delay ends just after the deadline.
        for delay in (*POLL_DELAYS_SECONDS, None):
            deadline = exchange.ended_at + body["timeout_ms"] / 1000
            await asyncio.sleep(deadline - self.recorder.get_time() if delay is None else delay)
            wait_ms = random.choice([0, 0, 0, 100, 2000])
            read = await self.recorder.send_request("read", bank, job_id, wait_ms=wait_ms)
            if read.status == 200 and read.response["fee"] != "held" and random.random() < 0.7:
                return

    async def _revisit_job(self, random: Random) -> None:
        """Makes one request about an earlier job, and one lookup."""
        if not (earlier := self._draw_acknowledged(random)):
            return
        bank, job_id, body = earlier.bank, earlier.response["job_id"], earlier.request or {}
        other_bank = random.choice([name for name in self._workload.banks if name != bank])
        requests: list[tuple[Route, str, str]] = [
            ("read", bank, job_id),
            ("account", bank, ""),
            ("redeliver", bank, job_id),
            ("redeliver", other_bank, job_id),
            ("read", other_bank, job_id),
        ]
        if random.random() < 0.25:
            await self.submit(bank, earlier.subject, random.choice([body, _change_amount(body)]))
        else:
            await self.recorder.send_request(*random.choice(requests))
        await self.recorder.send_request(*random.choice(self.draw_lookups(random)))


def _change_amount(body: Json) -> Json:
    changed_body = copy.deepcopy(body)
    changed_body["application"]["monthly_income_cents"] ^= 1
    return changed_body
