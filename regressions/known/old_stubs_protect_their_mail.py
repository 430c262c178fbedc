"""Release 0.6.0 saves mail, and loses some. After the upgrade the swarm burns again, and only then do the senders return.
All that was waiting must arrive, and nothing that had expired.

--control: this release runs throughout.
"""

import re
import time

import local_network as kit
from burning import burn
from local_network import CONTROL, Node, Worker, need, run, verdict, within
from releases import NEW, OLD

# That release counts time in steps of 30 s, and allows two of them beyond the retention.
LIFE = 5 + 2 * 30

kit.PROGRAM = NEW if CONTROL else OLD
kit.up()
run("local", "down", "--dir", kit.NET).must()
nodes = [Node(settings.parent) for settings in sorted(kit.NET.glob("nodes/*/node.toml"))]
for node in nodes:
    node.start()
run("network", "status", "--wait", "40s").must()
members = [node for node in nodes if node.card["role"] == "storage"]
reader, senders = Worker(), {text: Worker() for text in ["expired", "lost before", "lost after"]}


def send(text: str) -> None:
    need(senders[text].send(reader.address, text), "mail does not flow")


def seconds_counted() -> int:
    """The clock of 0.6.0, which no command shows. A stored map has it in column 16, and LIFE after it in column 18."""
    stored = (members[0].folder / "data/map").read_bytes()
    cell = re.search(rb"\x10\x00\x01(?:\x01(.)|\x02(..))\x12\x00\x01\x01" + bytes([LIFE]), stored, re.DOTALL)
    return sum((byte & 127) << 7 * place for place, byte in enumerate(cell[1] or cell[2])) if cell else 0


began = time.monotonic()
run("network", "set", "--retention", "5s", "--yes").must()
send("expired")
saved_by = time.monotonic() - began
time.sleep(105)
# Its clock stands while a shard has no leader, and a new leader of the directory begins the step again.
need(CONTROL or within(180, lambda: seconds_counted() >= saved_by + LIFE), "0.6.0 never counted the mail as expired")
run("network", "set", "--retention", "1h").must()
time.sleep(2)
send("lost before")
burn(members)
send("lost after")

for node in nodes:
    node.stop()
kit.PROGRAM = NEW
for node in nodes:
    node.start()
run("network", "status", "--wait", "60s").must()
burn(members)
codes = [sender("sync").code for sender in senders.values() for _ in range(2)]
got = sorted(reader.fetch())
verdict(got == ["lost after", "lost before"] and not any(codes), f"the reader gets {got}, and syncs exit {codes}")
