"""A file that one full mailbox refuses keeps no other person's file out of the courier's trips.

Promise: L5 ("A full mailbox or a dead swarm holds up no mail to others") and CO1. The refused file is larger than a trip's room for files.
Control: the mailbox has room.
"""

from camp import noise, queue, trip
from local_network import CONTROL, Worker, run, up, verdict

TRIPS = 5

up()
run("network", "set", "--mailbox-bytes", 30_000_000).must()
worker, driver, filler = Worker(), Worker(), Worker()
full, other = Worker(), Worker()
worker("sync").must()
if not CONTROL:
    filler("send", full.address, "--file", noise("archive.bin", 24 << 20), "--wait").must()

queue(worker, "send", full.address, "The survey", "--file", noise("survey.bin", 9 << 20))
queue(worker, "send", other.address, "The bridge", "--file", noise("bridge.bin", 60_000))
trips = 0
while trips < TRIPS and "The bridge" not in other.fetch():
    trip(driver, worker)
    trips += 1
states = [(line["text"], line["state"]) for line in worker("outbox").must().lines("message")]
has_come = "The bridge" in other.fetch()
verdict(
    has_come,
    f"after {trips} trips 60 kB for another person has {'' if has_come else 'not '}come; the outbox has {states}",
)
