"""A contact's mail bears their name again one trip after their sign-out, also if the worker has been added to many groups.

Promise: CO13 (such mail is `unchecked` "until the next trip"). A file has eight reads for records, and groups take them all.
Control: no new groups.
"""

from camp import trip
from local_network import CONTROL, Worker, need, up, verdict

GROUPS, WORDS, TRIPS_MAX = 0 if CONTROL else 20, "Leave at once", 6

up()
admin, office, worker = Worker(), Worker(), Worker()
worker("contact", "add", "admin", admin.address).must()
worker("contact", "add", "office", office.address).must()
office("contact", "add", "worker", worker.address).must()
need(office.send("worker", "hello") and worker.send("office", "hello"), "no mail was saved")
worker("sync").must()
office("sync").must()

for number in range(GROUPS):
    admin("group", "create", f"team{number}", worker.address, "--timeout", 0).must()
admin("sync", "--timeout", 60).must()
office("sign-out").must()
need(office.send("worker", WORDS), "the order was not saved")


def is_named() -> bool:
    return any(
        line["text"] == WORDS and not line["doubt"] for line in worker("history", "office").must().lines("message")
    )


trips = 0
while trips < TRIPS_MAX and not is_named():
    trip(admin, worker, "--size", 2)
    trips += 1
verdict(
    is_named() and trips <= 2,
    f"the order {'bore' if is_named() else 'still lacked'} its sender's name after {trips} trips",
)
