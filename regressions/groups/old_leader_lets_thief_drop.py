"""Two members of the swarm still run 0.4.0. Seized devices forget the phrase and are revoked. If any of that is called in force,
the old members come to lead. Otherwise it must say that it waits for their upgrade, and come into force after that. The thieves run
`drop`, and the phrase must still read the mail. Control: every member is upgraded."""

import os
import time

import local_network
from local_network import CONTROL, NET, Node, Result, Worker, each, need, run, up, verdict, within
from office import join, load

NEW, OLD = local_network.PROGRAM, os.environ["SWARMPOST_0_4"]


def start(program: str, nodes: list[Node]) -> None:
    local_network.PROGRAM = program
    for node in nodes:
        node.start()
    local_network.PROGRAM = NEW


local_network.PROGRAM = OLD
up()
run("local", "down", "--dir", NET).must()
nodes = [Node(settings.parent) for settings in sorted(NET.glob("nodes/*/node.toml"))]
members = [node for node in nodes if node.card["role"] == "storage"]
late, early = members[:2], members[2:]
start(NEW, [node for node in nodes if node not in late])
start(NEW if CONTROL else OLD, late)
run("network", "status", "--wait", "40s")
for node in late:
    node.stop()
registrar = Worker()
load(registrar, "".join(f"E{row},{name},Goma,\n" for row, name in enumerate("ABCDEF"))).must()
seized = [join(registrar, f"E{row}") for row in range(6)]
for worker in [registrar, *seized]:
    worker("sync", "--timeout", 30)  # It fails while a lock waits.
phrases = [run("--home", device.home, "phrase").must().out for device in seized]


def shut_out() -> list[Result]:
    forgotten = each(
        lambda pair: pair[0]("phrase", "--forget", "--timeout", 10, stdin=pair[1]), zip(seized, phrases, strict=True)
    )
    return forgotten + [
        registrar("staff", "revoke", f"E{row}", "--wait", "--timeout", 30) for row in range(len(seized))
    ]


for device in seized:
    need(registrar.send(device.address, "keep this") and device.fetch(), "the message did not come")
results = shut_out()
if any(result.code == 0 for result in results):
    each(Result.must, results)
    start(NEW if CONTROL else OLD, late)
else:
    if untold := [result.err for result in results if "upgraded every node" not in result.err]:
        verdict(False, f"it does not say why it waits: {untold[0]}")
    start(NEW, late)
    run("network", "status", "--wait", "40s")
    need(within(60, lambda: all(result.code == 0 for result in shut_out())), "the upgrade brought nothing into force")
time.sleep(8)
for node in early:
    node.stop()
    time.sleep(3)
    node.start()
    time.sleep(2)
each(lambda device: device("drop", "--timeout", 10), seized)
lost = sum(each(lambda phrase: Worker(phrase).fetch(20) != ["keep this"], phrases))
verdict(not lost, f"{lost} of {len(seized)} have lost their mail")
