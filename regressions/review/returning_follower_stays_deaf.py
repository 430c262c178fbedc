"""A follower that comes back with a queued message, after its read relays were replaced, gets its mail.

Promise: L9, L1, B2. Control: nothing is queued when it comes back.
"""

import shutil
import subprocess
import threading
import time

from local_network import CONTROL, NET, ROOT, Node, Worker, need, run, spare_address, spawn, up, verdict, within

WAIT = 120

up()
reader, sender = Worker(), Worker()
need(sender.send(reader.address, "before") and reader.fetch() == ["before"], "mail did not flow at first")

# While the reader is away, the operator replaces the read relays' hosts.
nodes = run("node", "list", "--json").must().lines("node")
old = [line for line in nodes if line.get("duty") == "read"]
need(old, "no read relays are listed")
for number in range(len(old)):
    folder = ROOT / f"new{number}"
    run("node", "init", "--dir", folder, "--role", "relay", "--host", folder.name, "--address", spare_address()).must()
    shutil.copy(NET / "network.toml", folder)
    run("network", "admit", folder, "--duty", "read", "--shared-address").must()
    Node(folder).start()
run("network", "status", "--wait", "40s").must()
run("node", "retire", *(f"n{line['node']}" for line in old)).must()
run("network", "status", "--wait", "40s").must()
time.sleep(15)
need(sender.send(reader.address, "waiting"), "the waiting message was not saved")

if not CONTROL:
    reader("send", sender.address, "written offline", "--timeout", 0).must()
follower = spawn(
    "--home", reader.home, "--json", "fetch", "--follow", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
)
began, lines = time.monotonic(), []
threading.Thread(target=lambda: lines.extend(follower.stdout), daemon=True).start()
has_it = within(WAIT, lambda: any('"waiting"' in line for line in lines))
took = time.monotonic() - began
need(follower.poll() is None, "the follower ended")
left = len(reader("outbox").must().out.splitlines())
follower.terminate()
follower.wait()
need(has_it or "waiting" in reader.fetch(40), "not even a new `fetch` gets the message")
figure = f"had it after {took:.0f} s" if has_it else f"had nothing after {took:.0f} s, though a new `fetch` gets it"
verdict(has_it, f"the follower {figure}; {left} messages are left in its outbox")
