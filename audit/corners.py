"""Episodes in which no node fails, but workers act at awkward moments."""

import json
import random
import signal
import subprocess
import time
from pathlib import Path

from check import VISIBLE_SECONDS
from episodes import episode
from fleet import Json
from workers import Crew, Device


def lines(output: bytes) -> list[Json]:
    return [json.loads(line) for line in output.splitlines()]


def cut_upload(sender: Device) -> None:
    """Kills a sync once some of its file is saved.

    It runs in short steps and is paused for each look, which can take longer than the whole upload.
    """
    with subprocess.Popen([*sender.line, "sync"], stdout=subprocess.DEVNULL) as upload:
        try:
            while upload.poll() is None:
                upload.send_signal(signal.SIGCONT)
                time.sleep(0.005)
                upload.send_signal(signal.SIGSTOP)
                try:
                    rows = subprocess.check_output([*sender.line, "outbox"], timeout=1)
                except subprocess.TimeoutExpired:
                    continue  # It was paused with the store locked.
                if not any(row["file"]["done_bytes"] == 0 for row in lines(rows)):
                    break
        finally:
            upload.kill()


class Corners:
    def __init__(self, crew: Crew, seed: int) -> None:
        self.crew, self.record = crew, crew.fleet.record
        self.draw = random.Random(seed)

    def device(self) -> Device:
        return self.crew.guest("guest")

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
