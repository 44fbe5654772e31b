"""What loan desks do: submit, repeat, retry, poll and reconcile."""

import asyncio
import copy
import itertools
from collections.abc import Container
from random import Random

from .history import REFUND_DELAY_SECONDS
from .record import ERASED_PHASE, Exchange, Json, Route
from .recorder import Recorder
from .workload import BORROWER_PREFIX, Workload

RETRY_INTERVAL_SECONDS = 0.3
RESOLUTION_TIMEOUT_SECONDS = 60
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
        self._acknowledged: list[Exchange] = []
        self._unanswered: list[Exchange] = []

    async def generate_load(self, rate: float, duration: float, *, is_varied: bool) -> None:
        """Starts `rate` checks per second for `duration` seconds, and waits for them to end.

        With `is_varied`, checks have short deadlines, repeated keys and conflicting bodies.
        """
        random, start_time = Random(self._random.random()), self.recorder.get_time()
        async with asyncio.TaskGroup() as tasks:
            offset = 0.0
            while (offset := offset + random.expovariate(rate)) < duration:
                await asyncio.sleep(start_time + offset - self.recorder.get_time())
                run_check = self._run_varied_check if is_varied else self._run_plain_check
                tasks.create_task(run_check(Random(random.random())))

    async def probe_budgets(
        self, rate: float, duration: float, stopped_bank: str | None = None
    ) -> None:
        """Starts about `rate` checks per second, in series that ask about one borrower each.

        With `stopped_bank`, a series first spends its budget on checks that this bank makes fail.
        """
        random, probe_count = Random(self._random.random()), 2 * self.recorder.record.query_budget

        async def probe_borrower(random: Random, borrower_id: str) -> None:
            bank, _, body = self._draw_submission(random)
            # The refusal of a second contributor would hide that the first has lost its count.
            body |= {"borrower_id": borrower_id, "contributors": body["contributors"][:1]}
            if stopped_bank:
                contributor = random.choice(self._workload.submitters)
                body["contributors"] = [contributor]
                changes = {"contributors": [contributor, stopped_bank], "timeout_ms": 500}
                for _ in range(self.recorder.record.query_budget):
                    await self._submit(bank, self._draw_key(), body | changes)
                await asyncio.sleep(0.5 + REFUND_DELAY_SECONDS)
            for _ in range(probe_count):
                await self._submit(bank, self._draw_key(), body)
                await asyncio.sleep(random.choice(POLL_DELAYS_SECONDS))

        async with asyncio.TaskGroup() as tasks:
            for index in range(round(rate * duration / probe_count)):
                borrower_id = f"{BORROWER_PREFIX}{index}"
                tasks.create_task(probe_borrower(Random(random.random()), borrower_id))
                await asyncio.sleep(probe_count / rate)

    async def send_burst(self, count: int) -> None:
        """Submits `count` checks at once from one bank."""
        random = Random(self._random.random())
        _, _, body = self._draw_submission(random)
        bank = self._workload.banks[0]
        await asyncio.gather(*(self._submit(bank, self._draw_key(), body) for _ in range(count)))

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
            if exchange.status in statuses or exchange.is_over_budget:
                return
            if exchange.ended_at > deadline:
                raise TimeoutError(f"{route} at {bank} still returns {exchange.response}")
            await asyncio.sleep(RETRY_INTERVAL_SECONDS)

    def _draw_key(self) -> str:
        return f"key-{next(self._key_numbers)}"

    def _draw_submission(self, random: Random) -> tuple[str, str, Json]:
        body = self._workload.draw_request(random, self.recorder.record.policy)
        return random.choice(self._workload.submitters), self._draw_key(), body

    def _remember_job(self, exchange: Exchange) -> None:
        if exchange.route == "submit" and exchange.status == 202:
            self.submitters[exchange.response["job_id"]] = exchange.bank
            self._acknowledged.append(exchange)

    async def _submit(self, bank: str, key: str, body: Json) -> Exchange:
        exchange = await self.recorder.send_request("submit", bank, key, body)
        if exchange.phase == ERASED_PHASE:
            return exchange
        self._remember_job(exchange)
        if exchange.status is None or exchange.status >= 500:
            self._unanswered.append(exchange)
        return exchange

    async def _run_plain_check(self, random: Random) -> None:
        await self._submit(*self._draw_submission(random))

    async def _run_varied_check(self, random: Random) -> None:
        bank, key, body = self._draw_submission(random)
        body["timeout_ms"] = random.choice([200, random.randint(200, 700), 3000, 3000, 8000])
        repeat = {**body, "contributors": body["contributors"][::-1], "timeout_ms": 2000}
        bodies = random.choices(
            [[body], [body, body, repeat], [body, _change_amount(body)]], [70, 15, 15]
        )[0]
        await asyncio.gather(
            *(self._submit_and_poll(Random(random.random()), bank, key, item) for item in bodies),
            self._revisit_job(random),
        )

    async def _submit_and_poll(self, random: Random, bank: str, key: str, body: Json) -> None:
        for _ in range(random.randint(1, 4)):
            exchange = await self._submit(bank, key, body)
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
        """Makes one request about an earlier job, often one of the newest."""
        if not self._acknowledged:
            return
        earlier = random.choice(self._acknowledged[-random.choice([5, 100, 10**9]) :])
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
            await self._submit(bank, earlier.subject, random.choice([body, _change_amount(body)]))
        else:
            await self.recorder.send_request(*random.choice(requests))


def _change_amount(body: Json) -> Json:
    changed_body = copy.deepcopy(body)
    changed_body["application"]["monthly_income_cents"] ^= 1
    return changed_body
