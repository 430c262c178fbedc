"""N902: saved mail survives the loss of two hosts' disks, although a node was being replaced by another on its host while
a third member was away for a minute. Promises: C2, C23, B1. Control: the new node is on a host of its own."""

import shutil
import signal
import time

from local_network import CONTROL, Worker, need, run, verdict, within
from rig import Machine, admit, found, op, random_file, spawn

_, _, (old, second, third, fourth, away) = found(settings=("--copy-bytes-per-second", 2000))
sender, reader = Worker(), Worker()
sender("send", reader.address, "--file", random_file(1_500_000), "--wait").must()
new = Machine("new")
if not CONTROL:
    settings = new.folder / "node.toml"
    settings.write_text(settings.read_text().replace('host = "new"', f'host = "{old.name}"'))
    run("config", "check", "--dir", new.folder).must()
number = old.number()
admit(new)
time.sleep(3)
spawn("node", "retire", number, stdout=-3, stderr=-3)
need(within(20, lambda: "etiring" in run("node", "list").out), "the retirement did not begin")
away.stop(signal.SIGKILL)
time.sleep(70)  # As long as the copy of a real shard takes.
op("network", "set", "--copy-bytes-per-second", 100_000_000).must()
time.sleep(10)
op("node", "list"), op("network", "status"), op("swarm", "show", "swarm1")
for member in third, fourth:
    member.stop(signal.SIGKILL)
is_saved = sender.send(reader.address, "late", timeout=10)
print(f"saved while the hosts {old.name}, {second.name}{', new' * CONTROL} alone run: {is_saved}")
if not is_saved:
    verdict(True, "the send was not called saved")
for member in [old, second] + [new] * (not CONTROL):
    member.stop(signal.SIGKILL), member.reboot(), shutil.rmtree(member.data)
    member.start()
for member in third, fourth, away:
    member.start()
has_arrived = within(40, lambda: "late" in reader.fetch(timeout=5))
op("network", "status")
verdict(has_arrived, f"after two hosts have lost their disks, the saved message is delivered: {has_arrived}")
