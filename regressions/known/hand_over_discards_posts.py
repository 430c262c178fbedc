"""A swarm's loss is accepted while one member is switched off. That member returns with every post, before the groups' records
are back. No group was ever changed, so its posts must be handed over like its texts (M5, B6). Their authors never return.

With one swarm the records come back from the members' devices. --mirrored: from a second swarm, which is paused meanwhile.
--control: the member returns after the records.
"""

import shutil
import signal
import sys
import time

from copies import wait_for_all_copies
from local_network import CONTROL, Worker, each, group, need, verdict, within
from rig import Machine, admit, found, run, settle

MIRRORED = "--mirrored" in sys.argv
_, _, storage = found(storage=10 if MIRRORED else 5)
pairs = each(lambda _: (Worker(), Worker()), range(6), 3)
each(lambda pair: group("team", pair[0], [pair[1]]), pairs, 3)
for author, reader in pairs:
    need(author.send("team", "post") and author.send(reader.address, "text"), "a send was not saved")
swarm = run("swarm", "list", "--json").must().lines("swarm")[0]["swarm"]
away, *burnt = members = [one for one in storage if one.listed().get("swarm") == swarm]
others, number = [one for one in storage if one not in members], away.number()
wait_for_all_copies(members)
each(lambda one: one.stop(signal.SIGKILL), members)
for one in burnt:
    shutil.rmtree(one.data)
    one.start()
need(within(30, lambda: run("node", "declare-lost", number).code == 0), "it was not declared lost")
admit(Machine("new"))
each(lambda one: one.tell(signal.SIGSTOP), [] if CONTROL else others)
need(within(90, lambda: run("network", "accept-loss", f"swarm{swarm}", "--yes").code == 0), "no loss was accepted")
time.sleep(12)
for _ in range(3 if CONTROL else 0):
    each(lambda pair: pair[1]("sync"), pairs)
away.start()


def has_handed_over() -> bool:
    logs = list(away.data.glob("set-aside/*"))
    return bool(logs) and all((log / "handed-over").exists() for log in logs)


is_marked = within(40, has_handed_over)
each(lambda one: one.tell(signal.SIGCONT), others)
settle()
within(30, lambda: all(each(lambda pair: pair[1]("sync") and "post" in pair[1].fetch(), pairs)))
need(all("text" in reader.fetch() for _, reader in pairs), "the texts were not handed over")
lost = sum("post" not in reader.shown for _, reader in pairs)
verdict(
    not lost,
    f"every text came, and {lost} of {len(pairs)} saved posts never did; all logs are marked handed-over: {is_marked}",
)
