"""Once every voter of a swarm is declared lost, `accept-loss` brings its shards back into service, even if the swarm died
while shards were being copied to new nodes. Promises: O11, O16. Control: the new nodes are admitted after it died."""

import os
import signal
import time

from fleet import Machine, found, op, run, say
from local_network import CONTROL, ROOT, each, need, verdict, within
from mail_traffic import Traffic

_, _, old = found()
traffic = Traffic(16)
(ROOT / "file").write_bytes(os.urandom(1_500_000))
each(lambda pair: pair[0]("send", pair[1].address, "--file", ROOT / "file", "--wait").must(), traffic.pairs, 4)
new = [Machine(f"t{n}", "storage") for n in range(1, 6)]


def admit():
    op("network", "admit", *(machine.folder for machine in new)).must()
    each(Machine.start, new)


def is_being_copied():
    shards = run("swarm", "show", "swarm1", "--json").must().lines("shard")
    return any(
        copy["health"] and copy["node"] not in shard["voters"]
        for shard in shards
        if shard["bytes"] > 1_000_000
        for copy in shard["copies"]
    )


if not CONTROL:
    # So that the move lasts, as a real one does.
    run("network", "set", "--copy-bytes-per-second", 100_000).must()
    admit()
    need(within(60, is_being_copied), "no move began")
say("the old swarm's machines are destroyed")
each(lambda machine: machine.switch_off(signal.SIGKILL), old)
if CONTROL:
    admit()
run("network", "set", "--copy-bytes-per-second", 100_000_000).must()
op("node", "declare-lost", *(word for machine in old for word in ("--host", machine.name))).must()

deadline, tries = time.monotonic() + 120, 0
while time.monotonic() < deadline and run("network", "status").code:
    time.sleep(8)
    tries += 1
    op("network", "accept-loss", "swarm1", "--yes")
    if tries == 6:
        op("network", "start-over", "--yes")
op("network", "status")
unsaved = traffic.once("afterwards", 10)
verdict(not unsaved, f"after {tries} runs of accept-loss, {unsaved} of {len(traffic.pairs)} mailboxes take no mail")
