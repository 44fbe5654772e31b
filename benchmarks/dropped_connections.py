"""Silently drops established connections, as a firewall does that has lost its state."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def drop_connections(listening_ports: list[int]) -> Iterator[None]:
    """Drops every packet of the connections that `listening_ports` have accepted. Needs root."""
    listing = subprocess.check_output(["ss", "-Htn4", "state", "established"], text=True)
    elements = []
    for line in listing.splitlines():
        (_, port), (peer_host, peer_port) = (address.split(":") for address in line.split()[2:4])
        if int(port) in listening_ports:
            elements.append(f"{peer_host} . {peer_port} . {port}")
    table = f"table ip dropped{listening_ports[0]}"
    rules = f"""{table} {{
        set connections {{ type ipv4_addr . inet_service . inet_service; }}
        chain input {{
            type filter hook input priority 0
            ip saddr . tcp sport . tcp dport @connections drop
        }}
        chain output {{
            type filter hook output priority 0
            ip daddr . tcp dport . tcp sport @connections drop
        }}
    }}
    """
    for element in elements:
        rules += f"add element {table.removeprefix('table ')} connections {{ {element} }}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", table], check=True)
