"""A swarm that has lost three members, and whose two survivors have begun the refill after `accept-loss`."""

import os
import signal

from copies import wait_for_all_copies
from fleet import Machine, op, run, settle
from local_network import ROOT, Worker, each, need, verdict, within

SHARDS = 12
FILE_BYTES = 400_000


def admit(names):
    new = [Machine(name, "storage") for name in names]
    op("network", "admit", *(machine.folder for machine in new)).must()
    each(Machine.start, new)


def lose(dead):
    each(lambda machine: machine.switch_off(signal.SIGKILL), dead)
    op("node", "declare-lost", *(word for machine in dead for word in ("--host", machine.name))).must()


def swarms():
    return [f"swarm{line['swarm']}" for line in run("swarm", "list", "--json").must().lines("swarm")]


def shards():
    return run("swarm", "show", "swarm1", "--json").must().lines("shard")


def new_reader(_):
    reader = Worker()
    reader("send", reader.address, "saved", "--file", ROOT / "file", "--wait").must()
    return reader


def set_aside(machine):
    return len(list(machine.folder.glob("data/set-aside/*")))


def founded(machine):
    return machine.log().count("the shard goes on from this copy")


def begin_refill(storage, newcomers=3):
    """Returns readers with one saved message each, in every shard, the founder of most shards, and the other survivor."""
    # So that the refill lasts, as a real one does.
    run("network", "set", "--copy-bytes-per-second", 100_000).must()
    readers, survivors = [], storage[3:]
    (ROOT / "file").write_bytes(os.urandom(FILE_BYTES))
    while min(shard["bytes"] for shard in shards()) < FILE_BYTES:
        need(len(readers) < 160, "a shard never got mail")
        readers += each(new_reader, range(8), 4)
    op("node", "ready", *(word for machine in survivors for word in ("--host", machine.name)), "--wait", "60s").must()
    wait_for_all_copies(storage)
    lose(storage[:3])
    admit(f"t{n}" for n in range(newcomers))
    need(within(60, lambda: len(swarms()) == max(1, (newcomers + 2) // 6)), "the swarms were not formed")
    is_stranded = lambda: f"in {SHARDS} shards" in run("network", "accept-loss", "swarm1").err  # noqa: E731
    need(within(90, is_stranded), "the shards were never all stranded")
    op("network", "accept-loss", "swarm1", "--yes", "--timeout", "4s")
    need(within(30, lambda: sum(map(founded, survivors)) >= SHARDS), "no refill began")
    # A survivor that a shard is leaving need not set its log aside.
    is_set_aside = within(10, lambda: sum(map(set_aside, survivors)) >= SHARDS)
    need(is_set_aside or len(swarms()) > 1, "the logs were not set aside")
    return readers, *sorted(survivors, key=founded, reverse=True)


def mend_and_judge(readers):
    def mend():
        for swarm in swarms():
            op("network", "accept-loss", swarm, "--yes")
        return settle("5s").code == 0 or run("check").code == 0

    run("network", "set", "--copy-bytes-per-second", 100_000_000).must()
    need(within(150, mend), "the shards did not go on")
    missing = each(lambda reader: reader.restored().fetch(30), readers, 4).count([])
    verdict(missing == 0, f"{missing} of {len(readers)} readers lack a message that the running survivor had")
