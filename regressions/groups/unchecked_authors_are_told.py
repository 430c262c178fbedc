"""A reader of a large group that only 0.2.0 has changed is told that authors cannot be checked. Once an admin has connected with
this release, they are told which of those the record does not name, and of no member. Promise: K36.
Control: this release makes every change, so nothing goes unchecked."""

import os

import local_network
from local_network import CONTROL, PROGRAM, Worker, each, need, up, verdict
from teams import change, sync


def unchecked(worker: Worker) -> list[str]:
    lines = worker("group", "log", "team").must().lines("group_event")
    return [line["text"] for line in lines if line["event"] == "unchecked"]


need(os.environ.get("SWARMPOST_0_2"), "$SWARMPOST_0_2 is not set")
OLD = PROGRAM if CONTROL else os.environ["SWARMPOST_0_2"]
up()
local_network.PROGRAM = OLD
admin, reader, member, gone = (Worker() for _ in range(4))
crowd = each(lambda _: Worker().address, range(400), 4)
# A step names 200 people, so none names these three.
change(admin, "create", "team", *crowd, reader.address, member.address, gone.address)

local_network.PROGRAM = PROGRAM
for worker in reader, member, gone:
    worker("contact", "add", "Ann", admin.address).must()
    sync(worker)
reader("contact", "add", "Gus", gone.address).must()
need(member.send("team", "one") and gone.send("team", "two"), "the posts were not saved")
read, before = reader.fetch(), unchecked(reader)

local_network.PROGRAM = OLD
change(admin, "remove", "team", *crowd[:200], gone.address)
local_network.PROGRAM = PROGRAM
sync(admin, admin, reader)
after = unchecked(reader)[len(before) :]
told = (len(before), [text.split()[0] for text in after])
verdict(
    read == ["one", "two"] and told == ((0, []) if CONTROL else (1, ["Gus"])), f"read {read}, told {before + after}"
)
