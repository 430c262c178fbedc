"""A note to oneself that is deleted stays deleted: N76 says that `delete` of either half takes both. Promise: W21.
Control: a `sync` comes between the `send` and the `delete`."""

from local_network import CONTROL, Worker, need, up, verdict

up()
me = Worker()
row = me("send", me.address, "safe code 4711", "--wait").must().lines("sent")[0]["row"]
if CONTROL:
    me("sync").must()
need(me("delete", row).must().lines("deleted")[0]["erased"], "it was not erased")
me("sync").must()
back = [line["text"] for line in me("history", me.address).must().lines("message")]
verdict(not back, f"after `delete` said erased, and a sync, the history has {back}")
