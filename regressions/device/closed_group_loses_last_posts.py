#!/usr/bin/env python3
"""Every saved post of a group that is then closed reaches a member who runs `sync` beside a follower on a slow link.
Promise: B1, G1, W3. It is a race, so six members try, in twelve groups or more. Control: each is renamed, not closed."""

import signal
import socket
import time

from device_kit import Link, Listener, noise
from local_network import CONTROL, Worker, each, need, up, verdict, within

MEMBERS, POSTS, ROUNDS = 6, 150, 12
# When no post is lost all twelve rounds are played, which outlasts the kit's usual alarm.
signal.alarm(1500)


class Trickle(Link):
    """Brings its bytes in small packets, as a radio does."""

    def _copy(self, source: socket.socket, sink: socket.socket, is_down: bool) -> None:
        try:
            while data := source.recv(300):
                time.sleep(len(data) / self.rate if is_down else 0)
                sink.sendall(data)
        except OSError:
            pass


up()
admin, members = Worker(), [Worker() for _ in range(MEMBERS)]
lagged = 0
# On a busy machine the followers keep up. Further rounds then post in bursts.
for number in range(1, 2 * ROUNDS + 1):
    name = f"team{number}"
    admin("group", "create", name, *(member.address for member in members), "--wait").must()
    each(lambda member: member("sync").must(), members)
    followers = [Listener(member, "fetch", "--follow", env=Trickle(rate=4500).env) for member in members]
    need(
        admin.send(name, name) and within(60, lambda: all(name in one.texts() for one in followers)),
        "no follower works",
    )
    posts = [noise(150) for _ in range(POSTS)]
    if number <= ROUNDS:
        # The bug has only been seen with posts that are saved one by one.
        need(all(each(lambda post: admin.send(name, post), posts, 2)), "a post was not saved")
    else:
        for post in posts:
            admin("send", name, post, "--timeout", 0).must()
        admin("sync").must()
    admin("group", *(["rename", name, f"{name}x"] if CONTROL else ["leave", name, "--close"]), "--wait").must()
    behind = [len(set(posts) - set(one.texts())) for one in followers]
    lagged += min(behind) > 5
    codes = each(lambda member: member("sync").code, members)
    time.sleep(3)
    each(Listener.stop, followers)
    codes += [member(command).code for member in members for command in ("sync", "fetch")]
    histories = [member("history", name + "x" * CONTROL, "--limit", 999).must().lines("message") for member in members]
    lacking = [len(set(posts) - {line["text"] for line in lines}) for lines in histories]
    if any(lacking) or (number >= ROUNDS and lagged > ROUNDS / 2):
        break
need(any(lacking) or lagged > ROUNDS / 2, "the followers seldom lagged")
fresh = members[lacking.index(max(lacking))].restored().fetch(30)
verdict(
    not any(lacking),
    f"group {number}: the followers were {behind} behind; posts lacking for good: {lacking}; exits {set(codes)}; "
    f"a restored device gets {len(set(posts) & set(fresh))} of {POSTS}",
)
