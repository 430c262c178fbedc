"""A follower whose link's MTU falls to 1,200, as when a tunnel comes up, goes on getting and sending mail, by TCP if need be.

Promises: B2, L1, L3, L7. Both ends of the wire get the MTU, so TCP works, and a new process falls back to it in 3 s.
Control: the MTU falls to 1,280, which QUIC's smallest full packet fits.
"""

from own_wire import Wire, ip

import os
import time

from link_tools import Follower, load, network
from local_network import CONTROL, Worker, need, verdict

MTU, PATIENCE = 1280 if CONTROL else 1200, int(os.environ.get("PATIENCE", 120))

network()
worker, friend, wire = Worker(), Worker(), Wire(0.1, 60e3, 120e3)
with wire.inside():
    follower = Follower(worker)
need(friend.send(worker.address, "first") and follower.wait(["first"], 15), "the follower never worked")
time.sleep(5)
ip(f"link set wire{wire.number} mtu {MTU}")
with wire.inside():
    ip(f"link set wire mtu {MTU}")

long = os.urandom(1500).hex()
need(friend.send(worker.address, long) and friend.send(worker.address, "short"), "a send was not saved")
began = time.monotonic()
with wire.inside():
    code = worker("send", friend.address, long, "--wait", "--timeout", PATIENCE).code
sent = time.monotonic() - began
follower.wait([long, "short"], began + PATIENCE - time.monotonic())
shown = max(follower.at.get(text, float("inf")) for text in (long, "short")) - began
follower.process.kill()
began = time.monotonic()
with wire.inside():
    need(worker("sync").code == 0, "a new process cannot use this link either")
shown_words = f"after {max(shown, 0):.1f} s" if shown < PATIENCE else f"not within {PATIENCE} s"
verdict(
    code == 0 and max(sent, shown) <= 15,
    f"MTU {MTU}: the follower showed two saved texts {shown_words}; `send --wait` beside it exited {code} after {sent:.1f} s; "
    f"once it was killed, `sync` took {time.monotonic() - began:.1f} s ({load()})",
)
