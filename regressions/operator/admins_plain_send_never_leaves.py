"""The read guards are down, and sending works. An admin's `send`, with its default timeout, must get a post saved (G1, L5).

--control: a member sends it. --urgent: it is urgent.
"""

import sys
import time

from fleet import found, run
from local_network import CONTROL, Worker, group, need, verdict

_, relays, _ = found()
admin, member = Worker(), Worker()
group("team", admin, [member])
hosts = [one["host"] for one in run("node", "list", "--json").must().lines("node") if "read" in str(one.get("duty"))]
need(hosts, "no read guards")
for one in relays:
    if one.name in hosts:
        one.stop()
states = []
for n in range(3):
    time.sleep(8)
    began = time.monotonic()
    sent = (member if CONTROL else admin)("send", "team", f"post {n}", *{"--urgent"} & set(sys.argv))
    states.append((sent.code, sent.lines("sent")[0]["state"], round(time.monotonic() - began, 1)))
for one in relays:
    if one.name in hosts:
        one.start()
time.sleep(5)
got = (admin if CONTROL else member).fetch(20)
verdict("post 0" in got, f"the sends gave {states}, and the reader has {got}")
