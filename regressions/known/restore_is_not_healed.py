"""K4: every node goes back to a backup, and nobody runs a command. Once the sender has synced, both of the reader's
devices must have every saved message, once and in order. The sender's device holds them all, and calls them saved.
Promises: B3, B6. Control: the nodes only lose power."""

import shutil
import signal

from images import copy_image
from local_network import CONTROL, NET, ROOT, Node, Worker, each, need, run, up, verdict, within


def start():
    each(Node.start, nodes)
    need(within(60, lambda: run("check").code == 0), "the network does not serve")


def is_whole():
    sender("sync")
    return [device.fetch() for device in (reader, second)] == [texts, texts]


up()
run("local", "down", "--dir", NET).must()
nodes = [Node(settings.parent) for settings in sorted(NET.glob("nodes/*/node.toml"))]
start()
sender, reader = Worker(), Worker()
second, texts = reader.restored(), ["before the backup", "read on one device", "unread", "after the restore"]
need(sender.send(reader.address, texts[0]), "mail does not flow")
each(lambda node: node.stop(signal.SIGTERM), nodes, len(nodes))
copy_image(NET / "nodes", ROOT / "backup")
start()
need(sender.send(reader.address, texts[1]) and len(reader.fetch()) == 2, "the second message did not come")
need(sender.send(reader.address, texts[2]), "the third message was not saved")
for node in nodes:
    node.stop()
    shutil.rmtree(node.runtime)
if not CONTROL:
    shutil.rmtree(NET / "nodes")
    copy_image(ROOT / "backup", NET / "nodes")
start()
need(sender.send(reader.address, texts[3], 60), "the last message was not saved")
is_healed = within(30, is_whole)
states = [line["state"] for line in sender("history", reader.address).lines("message")]
verdict(is_healed, f"the sender shows {states}; the reader's devices have {reader.shown} and {second.shown}")
