"""Searches stored files for plaintext inputs."""

from collections.abc import Iterator
from pathlib import Path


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
