"""Replaces and damages the banks' books while their agents run."""

import os
import time
from pathlib import Path
from random import Random

from .cluster import Process
from .record import BookChange
from .recorder import Recorder
from .workload import Workload, encode_book

# The default `max_age_seconds` is 7 days.
STALE_AGE_SECONDS = 8 * 86400
VALID_CHANGES = ("rename", "switch", "switch_to_truncated")
INVALID_CHANGES = (
    "rename_truncated",
    "rename_stale",
    "rename_unclosed_quote",
    "truncate_in_place",
    "age_in_place",
    "delete",
)


def truncate_book(random: Random, content: bytes) -> bytes:
    """Drops at least the last row. Half of the results end with a line break."""
    offset = random.randrange(content.rindex(b"\n", 0, -1))
    return content[: random.choice([offset, content.index(b"\n", offset) + 1])]


def set_stale_time(path: Path) -> None:
    os.utime(path, (time.time() - STALE_AGE_SECONDS,) * 2)


class BookWriter:
    """Acts as the export job of one bank, and records each change."""

    def __init__(
        self, agent: Process, directory: Path, workload: Workload, recorder: Recorder
    ) -> None:
        self.agent = agent
        self.bank = agent.name.removeprefix("bank:")
        self._path = directory / f"{self.bank}.csv"
        self._workload = workload
        self._recorder = recorder
        self._fingerprints: list[str] = []

    async def change_book(self, random: Random, action: str) -> None:
        """Applies one of `VALID_CHANGES` or `INVALID_CHANGES`. The file must have control totals
        before `truncate_in_place`.
        """
        self._recorder.add_event("fault", f"book of {self.bank}: {action}")
        book = self._workload.draw_next_book(random, self.bank)
        content = encode_book(book, has_totals=True)
        if action.endswith("truncated"):
            content = truncate_book(random, content)
        elif action == "rename_unclosed_quote":
            offset = content.index(b"\n", random.randrange(len(content) // 2)) + 1
            content = content[:offset] + b'"' + content[offset:]
        started_at = self._recorder.get_time()
        if action.startswith("switch"):
            if not await self._switch_book(content, is_valid=action == "switch"):
                return
        elif action.startswith("rename"):
            temporary_path = await self._write_book(content)
            if action == "rename_stale":
                set_stale_time(temporary_path)
            temporary_path.rename(self._path)
        elif action == "truncate_in_place":
            os.truncate(self._path, len(truncate_book(random, self._path.read_bytes())))
        elif action == "age_in_place":
            set_stale_time(self._path)
        else:
            self._path.unlink()
        is_valid = action in VALID_CHANGES
        self._recorder.record.book_changes.append(
            BookChange(self.bank, started_at, self._recorder.get_time(), book if is_valid else None)
        )
        if is_valid:
            self._workload.books[self.bank] = book

    async def _write_book(self, content: bytes) -> Path:
        """Returns a new file, which is confirmed since every book has new random rows."""
        temporary_path = self._path.with_suffix(".tmp")
        temporary_path.write_bytes(content)
        # The agent may not have read the current book yet.
        self._fingerprints.append(await self.agent.compute_book_fingerprint(temporary_path))
        confirmation_path = self._path.with_suffix(".fingerprints")
        confirmation_path.write_text("\n".join(self._fingerprints))
        confirmation_path.rename(f"{self._path}.confirm")
        return temporary_path

    async def _switch_book(self, content: bytes, *, is_valid: bool) -> bool:
        """Returns whether `bulwark book switch` succeeded."""
        (await self._write_book(content)).rename(f"{self._path}.next")
        error = await self.agent.run_command("book", "switch")
        if (error is None) != is_valid:
            detail = f"book switch at {self.bank}, with is_valid={is_valid}, has the error {error}"
            self._recorder.add_event("exit", detail)
        return error is None
