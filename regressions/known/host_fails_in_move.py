"""N902, second trigger: five hosts each get a second storage node, and one host fails while shards move. Two minutes later
no send may be saved while only two hosts run. Promises: C2, C23. Control: that host fails only after the copies have ended."""

import signal
import time

from local_network import CONTROL, need, run, verdict, within
from mail_traffic import Traffic
from rig import Machine, admit, found, op, settle

_, _, first = found(settings=("--copy-bytes-per-second", 100_000_000 if CONTROL else 1))
traffic, second = Traffic(36), [Machine(f"t{n}") for n in range(1, 6)]
for old, new in zip(first, second, strict=True):
    settings = new.folder / "node.toml"
    settings.write_text(settings.read_text().replace(f'host = "{new.name}"', f'host = "{old.name}"'))
    run("config", "check", "--dir", new.folder).must()
admit(*second)
need(within(30, lambda: "moving" in run("network", "status").out), "nothing moved")
settle().must() if CONTROL else time.sleep(6)
for member in first[4], second[4]:
    member.stop(signal.SIGKILL)
time.sleep(65)
op("network", "set", "--copy-bytes-per-second", 100_000_000).must()
time.sleep(10)
op("network", "status")
for member in first[2:4] + second[2:4]:
    member.stop(signal.SIGKILL)
saved = len(traffic.pairs) - traffic.once("late", timeout=8)
verdict(not saved, f"{saved} of {len(traffic.pairs)} sends were saved while two of five hosts ran")
