"""A worker's second `sign-out` has ended, and they then write to colleagues. While their own swarm is paused, readers
cannot check the new key. They may print `unchecked`, but never `signed_out`.

In the control, the readers sync between the sign-out and the texts.
"""

import json
import signal
import subprocess
import time
from collections import Counter

from linked_kit import linked
from local_network import CONTROL, Worker, each, need, spawn, verdict
from office import office, sync
from rig import found, settle

_, _, storage = found(storage=10)
names = "Amina Bosco Chantal Dede Eli Fatou Grace Hawa".split()
registrar, writer, *readers = office("".join(f"{number},{name},Goma,\n" for number, name in enumerate(names, 1)))
sync(*[registrar, writer, *readers] * 2)
first = storage[0].listed()["swarm"]
home = [one for one in storage if one.listed()["swarm"] == first]
each(lambda one: one.tell(signal.SIGSTOP), home)
is_elsewhere = Worker().send(writer.address, "where are you?", 5)
each(lambda one: one.tell(signal.SIGCONT), home)
home = [one for one in storage if (one in home) != is_elsewhere]
settle().must()
for text in "first", "second":
    linked(writer)
    writer("sign-out").must()
    sync(writer, *[registrar, *readers] * (CONTROL or text == "first"))
need(all(writer.send(reader.address, "text") for reader in readers), "a text was not saved")
each(lambda one: one.tell(signal.SIGSTOP), home)


def follow(reader: Worker) -> list[str | None]:
    child = spawn(
        "--home", reader.home, "--json", "fetch", "--follow", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    )
    time.sleep(10)
    child.terminate()
    return [line["doubt"] for line in map(json.loads, child.communicate()[0].splitlines()) if line["type"] == "message"]


doubts = Counter(doubt for some in each(follow, readers) for doubt in some)
need(doubts, "no text arrived")
verdict(not doubts["signed_out"], f"the texts of the device that stays were printed with these doubts: {dict(doubts)}")
