"""Selects and drops the packets of a loopback cluster. A process is named by its listening port."""

import re
import subprocess


def run_command(command: str, standard_input: str = "") -> str:
    return subprocess.check_output(command.split(), input=standard_input, text=True)


def create_chains(ports_by_group_id: dict[int, int]) -> None:
    """Marks each connection with its dialer's port, since nftables cannot match a process ID."""
    ports = ", ".join(map(str, ports_by_group_id.values()))
    marks = ", ".join(f"{group_id} : {port}" for group_id, port in ports_by_group_id.items())
    rules = f"""table ip faults {{
        chain marks {{
            type filter hook output priority 0
            tcp dport {{ {ports} }} meta mark set meta skgid map {{ {marks} }}
            meta mark != 0 ct mark set meta mark
        }}
        chain output {{ type filter hook output priority 1; }}
        chain input {{ type filter hook input priority 0; }}
    }}
    """
    run_command("nft -f -", rules)


def match_connections(dialer_ports: list[int], listener_ports: list[int]) -> list[str]:
    """Matches both directions of the connections from dialers to listeners. `[]` matches any.

    Only replies to a dialer depend on connection tracking, which drops can confuse.
    """
    dialers, listeners = (", ".join(map(str, ports)) for ports in (dialer_ports, listener_ports))
    request = reply = ""
    if dialers:
        request, reply = f"meta mark {{ {dialers} }}", f"ct mark {{ {dialers} }}"
    if listeners:
        request += f" tcp dport {{ {listeners} }}"
        reply += f" tcp sport {{ {listeners} }}"
    return [request, reply]


def match_links(ports: list[int], peer_ports: list[int]) -> list[str]:
    """Without `peer_ports`, matches every link of `ports`."""
    return match_connections(ports, peer_ports) + match_connections(peer_ports, ports)


def add_rules(chain: str, matches: list[str], action: str) -> None:
    rules = "".join(f"add rule ip faults {chain} {match} counter {action}\n" for match in matches)
    run_command("nft -f -", rules)


def remove_rules(chain: str) -> int:
    """Returns the number of packets that the rules of `chain` have matched."""
    listing = run_command(f"nft list chain ip faults {chain}")
    run_command(f"nft flush chain ip faults {chain}")
    return sum(map(int, re.findall(r"packets (\d+)", listing)))
