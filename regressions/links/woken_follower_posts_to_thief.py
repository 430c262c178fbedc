"""A follower sleeps while a member signs a device out of a group. It wakes with a dead read link, and
posts. The signed-out device must not read that post (V6).

--control: the poster does not follow its mail.
"""

from own_wire import DOWN, Wire, relay_port

import os
import signal

from link_tools import Follower, network
from linked_kit import linked, settle
from local_network import CONTROL, Worker, need, verdict
from owner import owner_of

guards = {node.port for node in network()["read"]}
member, poster, admin = Worker(), Worker(), Worker()
admin("group", "create", "team", member.address, poster.address, "--wait").must()
for one in member, poster:
    one("contact", "add", "admin", admin.address).must()
    one("sync").must()
thief = linked(member)
wire = Wire(0.02, 1e6, 1e6)
with wire.inside():
    follower = None if CONTROL else Follower(poster)
need(member.send("team", "hello"), "the first post was not saved")
settle(thief)
need("hello" in thief.fetch(), "the device reads nothing")
if follower:
    follower.wait(["hello"], 60)
    need("hello" in follower.at, "the follower never worked")

if sleeper := owner_of(poster.home):
    os.kill(sleeper, signal.SIGSTOP)
wire.drops = lambda way, packet: way == DOWN and relay_port(way, packet) in guards
member("sign-out").must()
if sleeper:
    os.kill(sleeper, signal.SIGCONT)
with wire.inside():
    post = poster("send", "team", "secret", "--wait", "--timeout", 8)
verdict("secret" not in thief.fetch(), f"the post exits {post.code}; the signed-out device has {thief.shown}")
