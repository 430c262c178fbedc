"""After the loss of one swarm of two, a restored device finds its group, or its first `sync` says that groups may be missing.

Promises: G6, W26, and K14's "it is told if it finds no group at all". Control: no swarm is lost.
"""

import shutil
import sys

from fleet import swarms
from local_network import CONTROL, Worker, each, need, run, verdict, within

(lost, *kept), _ = swarms(14)
need(len(kept) == 1, "not two swarms")
workers = each(lambda _: Worker(), range(32))


def prepare(worker: Worker) -> None:
    worker("group", "create", "team", "--wait").must()
    need(worker.send("team", "a post"), "the post was not saved")
    for command in "sync", "drop":  # Fourteen days take the invitation too.
        worker(command).must()


each(prepare, workers, 16)
if not CONTROL:
    name = f"swarm{lost[0].listed()['swarm']}"
    for member in lost:
        member.stop()
        shutil.rmtree(member.folder / "data")
    for member in lost:
        member.start()
    need(within(90, lambda: run("network", "accept-loss", name, "--yes").code == 0), "the loss was not accepted")
    run("network", "status", "--wait", "60s").must()


def restore(worker: Worker) -> tuple[bool, int, bool]:
    device = worker.restored()
    synced = device("sync")
    return bool(device("group", "list").must().lines("group")), synced.code, '"loss"' in synced.err


outcomes = each(restore, workers, 16)
print({outcome: outcomes.count(outcome) for outcome in outcomes}, file=sys.stderr)
groupless = [(code, is_warned) for has_group, code, is_warned in outcomes if not has_group]
untold = groupless.count((0, False))
verdict(
    not untold,
    f"of 32 restored devices {len(groupless)} have no group, and {untold} of those exit 0 with no word of a loss",
)
