"""`flush` tries a refused invitation anew before it returns. Promise: A6.

A member's mailbox is full when they are added, and is then emptied. Control: `sync` in the place of the second `flush`.
"""

import time

from local_network import CONTROL, Worker, need, run, up, verdict
from programs import Integrator, example

program = example("integrator")
up()
run("network", "set", "--mailbox-bytes", 20_000).must()
time.sleep(3)
member, filler = Worker(), Worker()
fill = Integrator(program, filler)
fill("batch", member.address, 200, 0)
need(fill.ends("flush", 30) and fill.counts()["refused"], "the mailbox did not fill")
fill.close()

admin = Integrator(program, Worker())
admin("group", "team")
admin("add", "team", member.address)
need(admin.ends("flush", 30) and admin("owed"), "the invitation was not refused")
time.sleep(20)
member.fetch()
member("drop").must()
need(admin("owed"), "the client's own retry came first")
outcome, seconds = admin("sync" if CONTROL else "flush", 30).split()
owed = admin("owed")
admin.close()
need(outcome == "done", "it did not end")
member.fetch()
groups = len(member("group", "list").must().lines("group"))
verdict(
    not owed and groups == 1,
    f"it returned after {seconds} s; still owed: {owed or 'nothing'}; the member knows of {groups} groups",
)
