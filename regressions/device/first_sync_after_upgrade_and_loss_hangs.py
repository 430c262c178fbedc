"""A swarm burns on the last release, and the network is upgraded before a worker has connected again. That worker's first command must get its mail through.

--control: no swarm burns.
"""

import signal

import local_network as kit
from burning import burn
from local_network import CONTROL, NET, Node, Worker, group, run, swarm, verdict
from releases import NEW, OLD

kit.PROGRAM = OLD
members = swarm()
admin, member = Worker(), Worker()
group("team", admin, [member])
admin("contact", "add", "member", member.address).must()
admin("sync").must()
if not CONTROL:
    burn(members)
for child in kit._children:
    if child.poll() is None and "node" in child.args:
        child.send_signal(signal.SIGTERM)
        child.wait()
kit.PROGRAM = NEW
for settings in sorted(NET.glob("nodes/*/node.toml")):
    Node(settings.parent).start()
run("network", "status", "--wait", "60s").must()
synced = member("sync", "--timeout", 40)
sent = admin("send", member.address, "help", "--wait", "--timeout", 60)
verdict(
    sent.code == 0 and synced.code != 5,
    f"one worker's first sync exits {synced.code}, and another's first send {sent.code}: {sent.err[-200:].strip()}",
)
