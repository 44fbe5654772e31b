"""Carries every connection from or to an agent through TCP proxies, which can block it."""

import asyncio
import json
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager, suppress

from .cluster import Cluster, Process

READ_LENGTH = 2**16


class Link:
    """The connections from one process to another. While blocked, it delays all their bytes."""

    def __init__(self, source: Process, destination: Process) -> None:
        self.source = source
        self.destination = destination
        self._block_count = 0
        self._is_open = asyncio.Event()
        self._is_open.set()
        self._connections: set[asyncio.Task[None]] = set()

    def block(self) -> None:
        self._block_count += 1
        self._is_open.clear()

    def unblock(self) -> None:
        self._block_count -= 1
        if not self._block_count:
            self._is_open.set()

    def close_connections(self) -> None:
        """Discards the delayed bytes, as the failure of the source's machine does."""
        for connection in self._connections:
            connection.cancel()

    def accept_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        connection = asyncio.create_task(self._forward_connection(reader, writer))
        self._connections.add(connection)
        connection.add_done_callback(self._connections.discard)
        connection.add_done_callback(lambda _: writer.close())

    async def _forward_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        await self._is_open.wait()
        try:
            host, port = self.destination.address.rsplit(":", 1)
            peer_reader, peer_writer = await asyncio.open_connection(host, port)
        except OSError:
            return
        try:
            await asyncio.gather(
                self._copy_bytes(reader, peer_writer), self._copy_bytes(peer_reader, writer)
            )
        finally:
            peer_writer.close()

    async def _copy_bytes(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            while chunk := await reader.read(READ_LENGTH):
                await self._is_open.wait()
                writer.write(chunk)
                await writer.drain()
        await self._is_open.wait()
        writer.close()


@asynccontextmanager
async def block_links(links: Iterable[Link]) -> AsyncIterator[None]:
    links = list(links)
    for link in links:
        link.block()
    try:
        yield
    finally:
        for link in links:
            link.unblock()


async def install_links(cluster: Cluster) -> list[Link]:
    """Puts proxies into the topology of each agent and replica, for its next start.

    They end with the event loop.
    """
    agents, links = cluster.list_processes("bank:"), []
    for source in agents + cluster.list_processes("ledger:"):
        topology = source.topology_file.read_text()
        for peer in cluster.processes if source in agents else agents:
            if peer is not source:
                links.append(link := Link(source, peer))
                server = await asyncio.start_server(link.accept_connection, "127.0.0.1", 0)
                address = f"127.0.0.1:{server.sockets[0].getsockname()[1]}"
                topology = topology.replace(json.dumps(peer.address), json.dumps(address))
        source.replace_topology(topology)
    return links
