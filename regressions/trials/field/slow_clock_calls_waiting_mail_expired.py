"""A device sends an urgent message while its clock is a month slow, as after a flat battery, and the clock is then put
right. The message has waited for seconds, so its sender must not be told that it has expired (RC4, L11). It needs libfaketime.
Control: the clock is right all along."""

import subprocess
from pathlib import Path

import local_network as kit
from local_network import CONTROL, Worker, need, verdict, within

library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
need(library, "no libfaketime")
clock = {"LD_PRELOAD": str(library), "FAKETIME": "+0d" if CONTROL else "-30d", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}

kit.up()
sender, reader = Worker(), Worker()
home = sender.home.parent / "slow"
made = kit.spawn("--home", home, "init", "--invite", kit.NET / "invite", env=clock, stdout=subprocess.DEVNULL)
need(made.wait() == 0, "the device did not join")
sender.home = home
words = ["--home", home, "send", reader.address, "Leave by the south road", "--urgent", "--wait"]
need(kit.spawn(*words, env=clock, stdout=subprocess.DEVNULL).wait() == 0, "the send was not saved")


def receipt() -> str | None:
    sender("sync").must()
    return sender("history", reader.address).must().lines("message")[0]["receipt"]


is_called_expired = within(10, lambda: receipt() == "expired")
need(reader.fetch() == ["Leave by the south road"], "the reader did not get it")
verdict(
    not is_called_expired,
    f"seconds after it was saved, and while it waited for its reader, its receipt was {receipt()}",
)
