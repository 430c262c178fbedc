"""What the members of a swarm have in their logs (docs/protocol/storage.md)."""

import contextlib
import struct
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from local_network import need, within

HEADER = struct.Struct("<4xcxQQI4x")


class Entry(NamedTuple):
    term: int
    number: int
    offset: int
    length: int


def entries_in(segment: Path) -> Iterator[Entry]:
    """Those whose batch is closed. Offset and length are the body's."""
    content, offset, batch = b"", 0, []
    with contextlib.suppress(FileNotFoundError):
        content = segment.read_bytes()
    while offset + HEADER.size <= len(content):
        tag, index, term, length = HEADER.unpack_from(content, offset)
        offset += HEADER.size
        if tag == b"E":
            batch.append(Entry(term, index, offset, length))
        elif tag == b"S":
            yield from batch
            batch = []
        offset += length


def _log_ends(member: Any) -> dict[str, tuple[int, int]]:
    """The last term and index of each shard's log that has entries."""
    ends: dict[str, tuple[int, int]] = {}
    for segment in member.folder.glob("data/groups/*/*.segment"):
        shard = segment.parent.name
        for entry in entries_in(segment):
            ends[shard] = max(ends.get(shard, (0, 0)), (entry.term, entry.number))
    return ends


def wait_for_all_copies(members: Sequence[Any]) -> None:
    """Mail is saved once three members have it, so a member that is to be the only survivor may still lack it."""
    began = [_log_ends(member) for member in members]

    def is_level(member: Any) -> bool:
        return all(end >= other.get(shard, end) for shard, end in _log_ends(member).items() for other in began)

    need(within(60, lambda: all(map(is_level, members))), "a member never got the whole log")
