"""Mail resumes within 90 s of the end of a spell in which a follower's links keep being cut.

Promises: L1 and L4 (docs/reference/retries.md: "links that keep being cut: 90 s"). For 45 s every connection falls silent after 16 kB,
and from then on new connections work. One follower has a file to fetch, and is sent a text when the spell ends. The other
has a file to send. Control: no connection is cut.
"""

from own_wire import UP, Wire

import os
import time
from collections import Counter

from link_tools import Follower, load, network
from local_network import CONTROL, Worker, each, need, verdict

CUT_AFTER, SPELL, LIMIT, PATIENCE = 16_000, 45, 90, 200

network()


def resumes_after(is_uploading: bool) -> float:
    wire, worker, friend = Wire(0.2, 30e3, 100e3), Worker(), Worker()
    worker("contact", "add", "friend", friend.address).must()
    with wire.inside():
        worker("sync").must()
    file = friend.home.parent / "file"
    file.write_bytes(os.urandom(3_000_000))
    if is_uploading:
        worker("send", friend.address, "--file", file, "--timeout", 0).must()
    else:
        friend("send", worker.address, "--file", file, "--wait").must()
    carried, ends = Counter(), time.monotonic() + SPELL

    def is_cut(way: int, packet: bytes) -> bool:
        connection = packet[9], packet[20:22] if way == UP else packet[22:24]
        carried[connection] += len(packet) if time.monotonic() < ends and not CONTROL else 0
        return carried[connection] > CUT_AFTER

    def uploaded() -> list[int]:
        return [line["file"]["done_bytes"] for line in worker("outbox").must().lines("message")]

    wire.drops = is_cut
    with wire.inside():
        follower = Follower(worker)
    time.sleep(SPELL)
    before = uploaded()
    need(friend.send(worker.address, "after"), "a send was not saved")
    while time.monotonic() < ends + PATIENCE and ("after" not in follower.at or before and uploaded() == before):
        time.sleep(2)
    need(follower.process.poll() is None, "a follower ended")
    return time.monotonic() - ends


took = each(resumes_after, [False, True])
text, upload = (f"{it:.0f} s" if it < PATIENCE else f"over {PATIENCE} s" for it in took)
verdict(
    max(took) <= LIMIT + 5,
    f"after the cuts ended, a saved text took {text} to show, and the upload {upload} to move ({load()})",
)
