"""The process that owns a home."""

import os
import select
import signal
import socket
import struct
from pathlib import Path


def owner_of(home: Path) -> int | None:
    with socket.socket(socket.AF_UNIX) as line:
        if line.connect_ex(str(home / "owner.socket")):
            return None
        return int(struct.unpack("3i", line.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0])


def crash(home: Path, *callers: int) -> None:
    """Kills these processes and the home's owner, as a power cut would. An owner that is left alone closes the store."""
    for caller in callers:
        os.kill(caller, signal.SIGSTOP)
    for process in filter(None, [owner_of(home), *callers]):
        ended = os.pidfd_open(process)
        os.kill(process, signal.SIGKILL)
        select.select([ended], [], [])
        os.close(ended)
