"""A name leads to the same group on each of two devices that are restored after one swarm's loss, or is refused.

Promises: W24, W26. Control: no swarm is lost.
"""

import shutil
import sys

from fleet import swarms
from local_network import CONTROL, Worker, each, need, run, verdict, within

(lost, *kept), _ = swarms(14)
need(len(kept) == 1, "not two swarms")


def prepare(_: int) -> tuple[Worker, Worker, str]:
    worker, other = Worker(), Worker()
    worker("contact", "add", "Jonas", other.address).must()
    worker("group", "create", "team", "--wait").must()
    other("group", "create", "team", worker.address, "--wait").must()  # The worker calls it `team-2`.
    for command in "sync", "drop":  # Fourteen days take the invitations too.
        worker(command).must()
    groups = worker("group", "list").must().lines("group")
    return worker, other, next(one["key"] for one in groups if one["name"] == "team" and one["group"]["you_are_admin"])


people = each(prepare, range(40), 12)
if not CONTROL:
    name = f"swarm{lost[0].listed()['swarm']}"
    for member in lost:
        member.stop()
        shutil.rmtree(member.folder / "data")
    for member in lost:
        member.start()
    need(within(90, lambda: run("network", "accept-loss", name, "--yes").code == 0), "the loss was not accepted")
    run("network", "status", "--wait", "60s").must()


def leaks(who: tuple[Worker, Worker, str]) -> bool:
    worker, other, own = who
    device = worker.restored()
    device("contact", "add", "Jonas", other.address).must()
    device("sync", "--timeout", 10)
    sent = device("send", "team", "not for Jonas", "--wait", "--timeout", 8)
    is_saved = sent.code == 0
    groups = device("group", "list").must().lines("group")
    print([(one["name"], one["key"] == own) for one in groups], sent.code, sent.err[-150:].strip(), file=sys.stderr)
    return is_saved and "not for Jonas" in other.fetch()


# Half of the first devices only sync, with no contact.
first = sum(each(leaks, people[:20]))
each(lambda who: who[0].restored()("sync", "--timeout", 10), people[20:])
second = sum(each(leaks, people))
verdict(not first + second, f"{first} of 20 first and {second} of 40 second devices posted to Jonas's group as `team`")
