"""A wrong wall clock for the programs that a check starts, from libfaketime.

The library's own wrapper is never used. It fails if a killed process with its ID has left a semaphore behind.
"""

from pathlib import Path

from local_network import need


def wrong_clock(offset: str | Path) -> dict[str, str]:
    """The environment that moves the clock by an offset such as "+2h". A file's offset is read again each second."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    need(library, "libfaketime is not installed")
    env = {"LD_PRELOAD": str(library), "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    if isinstance(offset, Path):
        return env | {"FAKETIME_TIMESTAMP_FILE": str(offset), "FAKETIME_CACHE_DURATION": "1"}
    return env | {"FAKETIME": offset}
