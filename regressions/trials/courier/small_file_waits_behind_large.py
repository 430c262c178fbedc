"""A small urgent file comes on the next trip, though a large file is still on its way.

Promise: CO3 ("Files come in the room that the text leaves, the smallest first"). A 20 MiB film takes ten trips.
Control: no film.
"""

from camp import noise, trip
from local_network import CONTROL, Worker, need, up, verdict

WORDS, TRIPS_MAX = "Leave by the route on this map", 13

up()
office, worker, driver = Worker(), Worker(), Worker()
worker("contact", "add", "office", office.address).must()
worker("sync").must()

if not CONTROL:
    office("send", worker.address, "A film for training", "--file", noise("film.bin", 20 << 20), "--wait").must()
trip(driver, worker)
office("send", worker.address, WORDS, "--file", noise("map.bin", 100_000), "--urgent", "--wait").must()
trips = 0
while WORDS not in worker.shown and trips < TRIPS_MAX:
    trip(driver, worker)
    trips += 1
need(trips, "the map came before it was sent")
verdict(
    trips == 1,
    f"an urgent message with 100 kB was {'' if WORDS in worker.shown else 'not '}printed after {trips} trips of 8 MiB",
)
