"""The banks' side of the HTTP API and the webhook. Appends all traffic to a record."""

import asyncio
import json
import time
from random import Random
from typing import Any, Literal

import aiohttp
from aiohttp import web

from .record import DEFAULT_TIMEOUT_MS, Callback, Event, EventKind, Exchange, Json, Record, Route

# A request may take this much longer than its `timeout_ms`.
REQUEST_MARGIN_SECONDS = 12
WEBHOOK_STALL_SECONDS = 2
PATHS: dict[Route, str] = {
    "submit": "/v1/checks",
    "read": "/v1/checks/{}",
    "redeliver": "/v1/checks/{}/redeliver",
    "account": "/v1/account",
    "export": "/v1/export",
    "statement": "/v1/statement",
    "jwks": "/.well-known/jwks.json",
    "find_key": "/v1/checks?idempotency_key={}",
    "find_reference": "/v1/checks?limit=500&reference={}",
    "list": "/v1/checks?limit=20&cursor={}",
}

WebhookFault = Literal["error", "disconnect", "stall"]


class Recorder:
    """Records with one monotonic clock, anchored to the wall clock at construction."""

    def __init__(self, record: Record, session: aiohttp.ClientSession, random: Random) -> None:
        self.record = record
        self.phase = "start"
        self.banks: dict[str, Json] = {}
        self.webhook_faults: dict[str, WebhookFault] = {}
        self.delivered_job_ids: set[str] = set()
        self._session = session
        self._random = random
        self._clock_offset = time.time() - time.monotonic()

    def get_time(self) -> float:
        return time.monotonic() + self._clock_offset

    def add_event(self, kind: EventKind, detail: str) -> None:
        self.record.events.append(Event(self.get_time(), kind, detail))
        print(f"{time.strftime('%H:%M:%S')} {kind}: {detail}", flush=True)

    async def register_banks(self, banks: dict[str, Json]) -> None:
        """Takes the banks of cluster.json, and records their secrets and the default policy."""
        self.banks = banks
        self.record.webhook_secrets = {name: bank["webhook_secret"] for name, bank in banks.items()}
        self.record.policy = await self.fetch_policy("default")

    async def fetch_policy(self, name: str) -> Json:
        bank = next(iter(self.banks))
        url = f"{self.banks[bank]['url']}/v1/policies/{name}"
        async with self._session.get(url, headers=self._build_headers(bank)) as response:
            response.raise_for_status()
            return dict(await response.json())

    async def send_request(
        self,
        route: Route,
        bank: str,
        subject: str = "",
        body: Json | None = None,
        wait_ms: int = 0,
        agent: int | None = None,
    ) -> Exchange:
        """Sends one request, without retries, to `agent` or else to a random agent of `bank`."""
        if agent is None:
            agent = self._random.randrange(self.record.agents_per_bank)
        timeout_seconds = (body or {}).get("timeout_ms", DEFAULT_TIMEOUT_MS) / 1000
        phase, started_at = self.phase, self.get_time()
        headers = self._build_headers(bank)
        if route == "submit":
            headers["Idempotency-Key"] = subject
        # The first page has no cursor.
        path = PATHS[route].format(subject).removesuffix("&cursor=")
        status: int | None = None
        content: Any
        try:
            async with self._session.request(
                "POST" if route in ("submit", "redeliver") else "GET",
                self.banks[bank]["urls"][agent] + path,
                params={"wait_ms": wait_ms} if wait_ms else None,
                headers=headers,
                json=body,
                timeout=aiohttp.ClientTimeout(total=timeout_seconds + REQUEST_MARGIN_SECONDS),
            ) as response:
                text, status = await response.text(), response.status
            is_json_lines = route == "export" and status == 200
            content = [*map(json.loads, text.splitlines())] if is_json_lines else json.loads(text)
        except (aiohttp.ClientError, TimeoutError) as error:
            content = repr(error)
        ended_at = self.get_time()
        exchange = Exchange(
            route, bank, subject, body, started_at, ended_at, status, content, phase, agent
        )
        self.record.exchanges.append(exchange)
        return exchange

    async def list_token_statuses(self, bank: str, token: str) -> list[int | None]:
        """Returns the status with which each agent of `bank` answers `token`. Records nothing."""

        async def fetch_status(url: str) -> int | None:
            headers = {"Authorization": f"Bearer {token}"}
            try:
                async with self._session.get(f"{url}/v1/banks", headers=headers) as response:
                    return response.status
            except aiohttp.ClientError:
                return None

        return await asyncio.gather(*map(fetch_status, self.banks[bank]["urls"]))

    async def handle_callback(self, request: web.Request) -> web.Response:
        bank, body = request.match_info["bank"], await request.text()
        fault = self.webhook_faults.get(bank)
        headers = {name.lower(): value for name, value in request.headers.items()}
        self.record.callbacks.append(Callback(bank, headers, body, self.get_time(), not fault))
        if not fault:
            self.delivered_job_ids.add(headers.get("webhook-id", ""))
            return web.Response(status=204)
        if fault == "stall":
            await asyncio.sleep(WEBHOOK_STALL_SECONDS)
        if fault == "disconnect" and request.transport:
            request.transport.abort()
        return web.Response(status=500)

    def _build_headers(self, bank: str) -> dict[str, str]:
        return {"Authorization": f"Bearer {self.banks[bank]['api_token']}"}
