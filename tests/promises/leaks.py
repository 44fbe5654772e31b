"""Searches stored files for plaintext inputs and seeds, and reads audit logs."""

import itertools
import re
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

SEED_LENGTH = 16
# An amount is sealed as eleven octal digits and a top bit.
DIGIT_SHIFTS = range(0, 34, 3)
CONTRIBUTION_PATTERN = re.compile(
    rb'"time":"([^"]+)"[^{}]*"submitter":"([\w-]+)","job_id":"([\w-]+)"[^{}]*"outcome":"contributed"'
)


def encode_varint(value: int) -> bytes:
    groups = [value >> shift & 0x7F for shift in range(0, value.bit_length(), 7)]
    return bytes([group | 0x80 for group in groups[:-1]] + groups[-1:])


def build_patterns(amounts: list[int], borrower_prefix: str) -> dict[bytes, str]:
    """Maps each byte string that no process may store to its description."""
    patterns = {borrower_prefix.encode(): "a borrower ID"}
    for amount in amounts:
        encodings = {
            "decimal": str(amount).encode(),
            "little-endian": amount.to_bytes(8, "little"),
            "big-endian": amount.to_bytes(8, "big"),
            "varint": encode_varint(amount),
            "digits": b"".join((amount >> x & 7).to_bytes(8, "little") for x in DIGIT_SHIFTS),
        }
        patterns |= {value: f"amount {amount} as {name}" for name, value in encodings.items()}
    return patterns


def find_leaks(root: Path, patterns: dict[bytes, str]) -> Iterator[str]:
    """Yields each match in the file or directory `root`, whose owner must not be writing."""
    for path in [root, *root.rglob("*")]:
        if path.is_file():
            # Preallocated files end in megabytes of zeros.
            content = path.read_bytes().rstrip(b"\0") + bytes(8)
            yield from (f"{path} has {name}" for key, name in patterns.items() if key in content)


def find_shared_seeds(paths: list[Path]) -> Iterator[str]:
    """Three members hold each master seed, so unencrypted seed tables have common substrings."""
    substrings = {}
    for path in paths:
        content = path.read_bytes()
        offsets = range(len(content) - SEED_LENGTH + 1)
        substrings[path] = {content[offset : offset + SEED_LENGTH] for offset in offsets}
    for first, second in itertools.combinations(paths, 2):
        if substrings[first] & substrings[second]:
            yield f"{first} and {second} have {SEED_LENGTH} consecutive bytes in common"


def measure_bytes(root: Path) -> int:
    """Returns the size of the file or directory `root`. Its owner may be deleting files."""
    total = 0
    for path in [root, *root.rglob("*")]:
        with suppress(FileNotFoundError):
            total += path.stat().st_size if path.is_file() else 0
    return total


def list_contributions(audit_log: bytes) -> list[tuple[str, str]]:
    """Returns "SUBMITTER JOB_ID" and the time of each contribution in an exported audit log."""
    matches = CONTRIBUTION_PATTERN.findall(audit_log)
    return [(b" ".join(job).decode(), time.decode()) for time, *job in matches]
