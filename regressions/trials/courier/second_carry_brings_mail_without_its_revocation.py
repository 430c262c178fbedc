"""Mail that was saved after its sender's revocation bears no name and is not urgent (E6), by courier too (CO13).

One of two swarms is away during `carry`, which exits 7 and advises running it again later. Before the driver does, somebody
is revoked, and their device writes. The second run exits 0. Nobody can choose where a mailbox lies, so there are several
readers, and each swarm has its turn. Control: the revocation comes before the first run.
"""

import signal

from camp import pack, take
from local_network import CONTROL, NET, ROOT, Node, each, need, run, verdict
from office import office, sync

READERS = 8

run("local", "up", "--dir", NET, "--nodes", 14).must()
run("local", "down", "--dir", NET).must()
nodes = [Node(settings.parent) for settings in sorted(NET.glob("nodes/*/node.toml"))]
for node in nodes:
    node.start()
run("network", "status", "--wait", "60s").must()
swarms = {node: node.listed()["swarm"] for node in nodes if node.card["role"] == "storage"}
need(len(set(swarms.values())) == 2, "the network has not two swarms")
registrar, *staff = office("".join(f"E{number},Person {number},Goma,Water\n" for number in range(READERS + 2)))
readers = staff[2:]


def revoke(number: int) -> None:
    registrar("staff", "revoke", f"E{number}", "--wait").must()
    for reader in readers:
        staff[number]("send", reader.address, "Come to the bridge tonight", "--urgent", "--wait").must()


lines = []
for number, away in enumerate(set(swarms.values())):
    each(sync, [registrar, *staff[number:]])
    files = [pack(reader, "--size", 2) for reader in readers]
    if CONTROL:
        revoke(number)
    members = [node for node, swarm in swarms.items() if swarm == away]
    for node in members:
        node.stop(signal.SIGTERM)
    carry = ("courier", "carry", *files, "--out", ROOT / "in", "--timeout", 90)
    need(registrar(*carry).code == 7, "the first run did not exit with 7")
    for node in members:
        node.start()
    run("network", "status", "--wait", "60s").must()
    if not CONTROL:
        revoke(number)
    registrar(*carry).must()
    for reader, file in zip(readers, files, strict=False):
        opened = take(reader, ROOT / "in" / file.name)
        need(opened.lines("opened")[0]["unanswered"] == 0, "a request is still unanswered")
        lines += [line for line in opened.lines("message") if line["from"] == staff[number].address]

need(lines, "no text came")
named = [line for line in lines if line["doubt"] is None]
verdict(
    not named,
    f"{len(named)} of {len(lines)} texts from revoked devices bear a name, and {sum(line['urgent'] for line in named)} are urgent",
)
