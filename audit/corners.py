"""Episodes in which no node fails, but workers act at awkward moments."""

import json
import os
import random
import signal
import socket
import sqlite3
import struct
import subprocess
import time
from contextlib import closing
from pathlib import Path

from check import VISIBLE_SECONDS
from episodes import episode
from fleet import Json
from privacy import PLAINTEXT
from record import Queue, Tally, Unwanted
from workers import Crew, Device, Letter, digest


def lines(output: bytes) -> list[Json]:
    return [json.loads(line) for line in output.splitlines()]


def cut_upload(sender: Device) -> None:
    """Kills a sync once some of its file is saved.

    Its owner runs in short steps and is paused for each look, which can outlast the whole upload.
    """
    quiet = subprocess.DEVNULL
    with (
        subprocess.Popen([*sender.line, "sync"], stdout=quiet) as upload,
        socket.socket(socket.AF_UNIX) as line,
    ):
        while line.connect_ex(str(sender.home / "owner.socket")) and upload.poll() is None:
            time.sleep(0.001)
        peer = line.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
        owner = os.pidfd_open(struct.unpack("3i", peer)[0])
        try:
            while upload.poll() is None:
                signal.pidfd_send_signal(owner, signal.SIGCONT)
                time.sleep(0.005)
                signal.pidfd_send_signal(owner, signal.SIGSTOP)
                if has_saved_parts(sender.home):
                    break
        finally:
            upload.kill()
            signal.pidfd_send_signal(owner, signal.SIGKILL)
            os.close(owner)


def has_saved_parts(home: Path) -> bool:
    """It reads the store itself, since a command would wake the owner."""
    question = "SELECT (SELECT count(*) FROM uploads) BETWEEN 1 AND count(*) - 1 FROM parts"
    with closing(sqlite3.connect(f"file:{home}/mail.db?mode=ro", 0, uri=True)) as store:
        try:
            return bool(store.execute(question).fetchone()[0])
        except sqlite3.OperationalError:
            return False  # It was paused with the store locked.


class Corners:
    def __init__(self, crew: Crew, seed: int) -> None:
        self.crew, self.record = crew, crew.fleet.record
        self.draw = random.Random(seed)

    def device(self) -> Device:
        return self.crew.guest("guest")

    def save(self, sender: Device, to: str, file_bytes: int = 0) -> Letter:
        label = f"m{next(self.crew.labels)}"
        letter = Letter(to, label, f"{PLAINTEXT} {label}", self.draw.randbytes(file_bytes))
        send = sender.send(letter, 30)
        self.record.expect(send.code == 0, "available", str(send))
        return letter

    @episode
    def shared_id(self) -> None:
        """Two senders each use one ID for two readers and a group. None of that is a resend."""
        senders, readers = [self.device(), self.device()], [self.device(), self.device()]
        readers[0].must("group", "create", "same", *(d.address for d in senders), "--wait")
        places = [*(reader.address for reader in readers), "same"]
        for sender in senders:
            sender.must("sync")
            sender.must("group", "join", "same")
            for place in places:
                sender.must("send", place, f"{sender.name} to {place}", "--id", "same", "--wait")
        time.sleep(VISIBLE_SECONDS)
        shown = [row["text"] for reader in readers for row in lines(reader.must("fetch"))]
        sent = [f"{sender.name} to {place}" for sender in senders for place in places]
        self.record.tallies.append(Tally("shared-id", tuple(sorted(sent)), tuple(sorted(shown))))

    @episode
    def careful_drop(self) -> None:
        """`drop` spares mail that the device has not fetched, and a file that it left behind."""
        sender, reader = self.device(), self.device()
        reader.must("low-data", "on")
        text, file, after = (self.save(sender, reader.name, size) for size in (0, 100_000, 0))
        time.sleep(VISIBLE_SECONDS)
        reader.must("sync")
        unfetched = self.save(sender, reader.name)
        reader.must("drop")
        waiting = lines(reader.must("history", "--waiting"))
        paths = [lines(reader.must("save", str(row["row"])))[0]["path"] for row in waiting]
        held = tuple(digest("", Path(path).read_bytes()) for path in paths)
        self.record.tallies.append(Tally("low-data", (digest("", file.file),), held))
        time.sleep(VISIBLE_SECONDS)
        restored = reader.restore("later")
        restored.fetch(30)
        self.record.unwanted.append(Unwanted("dropped", restored.name, text.label))
        self.record.queues.append(Queue(restored.name, (file.label, after.label, unfetched.label)))

    @episode
    def silenced_senders(self) -> None:
        """One member of a group is blocked, and one who is away is removed. Both post on."""
        admin, reader, blocked, removed = (self.device() for _ in range(4))
        group, members = f"quiet{next(self.crew.labels)}", (reader, blocked, removed)
        admin.must("group", "create", group, *(member.address for member in members), "--wait")
        for member in members:
            member.must("sync")
            member.must("group", "join", group)
        reader.must("contact", "block", blocked.address)
        admin.must("group", "remove", group, removed.address, "--wait")
        late = Letter(group, f"m{next(self.crew.labels)}", "after the removal")
        removed.must("send", group, late.text, "--id", late.label, "--timeout", "0")
        removed.run("sync")
        letter, post = self.save(blocked, reader.name), self.save(blocked, group)
        welcome = self.save(admin, group)
        time.sleep(VISIBLE_SECONDS)
        for device, wanted in ((admin, post), (reader, welcome)):
            self.record.unwanted.append(Unwanted("removed", device.name, late.label))
            self.record.queues.append(Queue(device.name, (wanted.label,)))
            device.fetch(30)
        self.record.unwanted += [Unwanted("blocked", reader.name, x.label) for x in (letter, post)]

    @episode
    def reused_id(self) -> None:
        """An upload is cut short, and a restored device sends another file under the same ID."""
        sender, reader = self.device(), self.device()
        files = [sender.home / "first", sender.home / "second"]
        for file in files:
            file.write_bytes(self.draw.randbytes(25_000_000))
        send = ("send", reader.address, "report", "--id", "report", "--file")
        sender.must(*send, str(files[0]), "--timeout", "0")
        cut_upload(sender)
        left = [row["file"] for row in lines(sender.must("outbox"))]
        is_cut = any(0 < file["done_bytes"] < file["bytes"] for file in left)
        self.record.expect(is_cut, "audit", "the upload was not cut in its middle")
        twin = sender.restore("twin")
        twin.must(*send, str(files[1]), "--wait")

        sender.must("send", reader.address, "withdrawn", "--id", "note", "--timeout", "0")
        for row in lines(sender.must("outbox")):
            sender.must("cancel", str(row["row"]))
        sender.run("send", reader.address, "corrected", "--id", "note")

        for device in (sender, twin):
            device.run("send", reader.address, f"long {device.name}" * 999, "--id", "x" * 200)

        time.sleep(VISIBLE_SECONDS)
        shown = lines(reader.must("fetch"))
        got = [Path(row["path"]).read_bytes() for row in shown if row.get("path")]
        whole = any(got == [file.read_bytes()] for file in files)
        self.record.expect(whole, "saved", "a file was saved under a reused ID, and is unreadable")
        revived = any(row["text"] == "withdrawn" for row in shown)
        self.record.expect(not revived, "cancelled", "other text under its ID sent it after all")
        repeats = sum(row["text"].startswith("long") for row in shown)
        self.record.expect(repeats <= 1, "once", "two large texts were shown under one long ID")

    @episode
    def post_during_removal(self) -> None:
        """Members post just as another is removed, and never connect again."""
        admin = self.device()
        pairs = [(self.device(), self.device()) for _ in range(6)]
        admin.must("group", "create", "race", *(d.address for p in pairs for d in p), "--wait")
        for poster, removed in pairs:
            poster.must("sync")
            poster.must("group", "join", "race")
            removal = [*admin.line, "group", "remove", "race", removed.address, "--wait"]
            with subprocess.Popen(removal, stdout=subprocess.DEVNULL):
                time.sleep(self.draw.uniform(0, 0.01))
                poster.must("send", "race", poster.name, "--wait")
        time.sleep(VISIBLE_SECONDS)
        admin.must("sync")
        shown = {row["text"] for row in lines(admin.must("fetch"))}
        for poster, _ in pairs:
            detail = f"the post of {poster.name} was saved during a removal, and nobody sees it"
            self.record.expect(poster.name in shown, "saved", detail)
