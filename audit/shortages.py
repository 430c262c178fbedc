"""Episodes in which space runs out."""

import errno
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from signal import SIGTERM

from check import REPORT_SECONDS, VISIBLE_SECONDS
from corners import lines
from episodes import episode
from faults import Faults
from fleet import Node
from record import Queue
from workers import Letter

QUOTA_BYTES = 30_000_000


def run(*words: object) -> None:
    subprocess.run([str(word) for word in words], check=True)


@contextmanager
def filled(disk: Path) -> Iterator[None]:
    """Leaves a tmpfs without a free block."""
    run("mount", "-o", f"remount,size={shutil.disk_usage(disk).used + 2**24}", disk)
    with (disk / "ballast").open("wb", buffering=0) as ballast:
        try:
            while True:
                ballast.write(os.urandom(2**16))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
    try:
        yield
    finally:
        run("mount", "-o", "remount,size=4g", disk)
        (disk / "ballast").unlink()


class Shortages:
    def __init__(self, faults: Faults) -> None:
        self.faults, self.fleet, self.crew = faults, faults.fleet, faults.crew
        self.record = faults.record

    @contextmanager
    def own_disk(self, node: Node) -> Iterator[Path]:
        """Moves a node's data to a file system of its own, and back."""
        data, disk = node.folder / "data", self.fleet.root / f"disk-{node.folder.name}"
        disk.mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", disk)
        self.fleet.stop([node], SIGTERM)
        run("cp", "-a", data, disk)
        shutil.rmtree(data)
        data.mkdir()
        run("mount", "--bind", disk / "data", data)
        self.fleet.start([node])
        self.fleet.settle()
        yield disk
        self.fleet.stop([node], SIGTERM)
        run("umount", data)
        run("cp", "-a", disk / "data", node.folder)
        run("umount", disk)
        self.fleet.start([node])

    @episode
    def full_disks(self) -> None:
        """Writes really fail, the index's too: first on a minority, then on a majority."""
        swarm = self.faults.swarm()
        with ExitStack() as mounts:
            *spare, last = (
                mounts.enter_context(self.own_disk(node)) for node in swarm[: (len(swarm) + 1) // 2]
            )
            readers = [self.crew.guest("reader") for _ in range(8)]
            with ExitStack() as full:
                for disk in spare:
                    full.enter_context(filled(disk))
                for reader in readers:
                    send = self.faults.prober.send(self.letter(reader.name), 30)
                    self.record.expect(send.code == 0, "available", f"with full disks: {send}")
                full.enter_context(filled(last))
                time.sleep(REPORT_SECONDS)
                sender = self.crew.guest("refused")
                with self.record.spell(*["no-room"] * (len(self.fleet.swarms()) == 1)):
                    for _ in range(3):
                        self.faults.send_and_withdraw(sender)
                    for reader in readers:
                        detail = f"{reader.name} cannot read old mail while most disks are full"
                        self.record.expect(reader.fetch(10) == 0, "available", detail)
            self.faults.expect_service("once there is room again")
            self.fleet.settle()

    def letter(self, to: str, file_bytes: int = 0) -> Letter:
        label = f"m{next(self.crew.labels)}"
        return Letter(to, label, label, self.faults.draw.randbytes(file_bytes))

    @episode
    def full_mailbox(self) -> None:
        """A full mailbox evicts nothing and stops no other. `drop` frees it, and is counted."""
        sender, reader = self.crew.guest("sender"), self.crew.guest("hoarder")
        first, second = (self.letter(reader.name, QUOTA_BYTES * 2 // 3) for _ in range(2))
        usual = self.fleet.ask("network", "set")[0]["mailbox_bytes"]
        self.fleet.must("network", "set", "--mailbox-bytes", QUOTA_BYTES)
        time.sleep(REPORT_SECONDS)
        sender.send(first, 60)
        with self.record.ban("quota", sender.name):
            sender.send(second, 10)
        other = sender.send(self.faults.letter(), 30)
        self.record.expect(other.code == 0, "available", f"behind a full mailbox: {other}")
        reader.fetch(30)
        reader.must("drop")
        sender.send(second, 60)
        time.sleep(VISIBLE_SECONDS)
        reader.fetch(30)
        self.record.queues.append(Queue(reader.name, (first.label, second.label)))
        notes = lines(reader.restore("later").run("fetch").stderr)
        self.record.drops.append((1, sum(n["count"] for n in notes if n["type"] == "dropped")))
        self.fleet.must("network", "set", "--mailbox-bytes", usual)
