"""Photos that a trip had no room for come on the next, if `pack --size` makes room for them all.

Promise: CO3 ("Files come in the room that the text leaves"), and `open`'s own advice. 150 photos of 40 kB wait, which is 6 MB.
Control: the first trip has the large size too.
"""

from camp import noise, trip
from local_network import CONTROL, Worker, need, up, verdict

PHOTOS, TRIPS_MAX = 150, 7

up()
office, worker, driver = Worker(), Worker(), Worker()
worker("contact", "add", "office", office.address).must()
worker("sync").must()
photos = [noise(f"{number}.bin", 40_000) for number in range(PHOTOS)]
office("send", worker.address, "A photo", "--file", *photos, "--wait").must()

counts = [] if CONTROL else [len(trip(driver, worker).lines("message"))]
need(sum(counts) < PHOTOS, "the usual size had room for all")
larger = 0
while sum(counts) < PHOTOS and larger < TRIPS_MAX:
    counts.append(len(trip(driver, worker, "--size", 32).lines("message")))
    larger += 1
verdict(
    larger == 1, f"the trips brought {counts} of {PHOTOS} photos; {larger} of them had 8 MiB for the worker's mailbox"
)
