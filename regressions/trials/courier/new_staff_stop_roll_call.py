"""A coordinator in camp can call the roll of all-staff while people go on enrolling elsewhere.

Promise: CO12 (posts to teams take one trip; only a post "that meets a removal" goes again). Nobody is removed here.
Control: nobody enrols during the shutdown.
"""

from camp import queue, trip
from local_network import CONTROL, up, verdict
from office import join, load, office, sync

ORDER, TRIPS = "Everybody shelter", 4

up()
rows = "cora,Cora,Camp,\nhana,Hana,Town,\n"
registrar, cora, hana = office(rows)
registrar("group", "poster", "add", "all-staff", "Cora", "--wait").must()
sync(cora, hana)

queue(cora, "roll-call", "start", "all-staff", ORDER)
trips = 0
while trips < TRIPS and not any(ORDER in text for text in hana.fetch()):
    trips += 1
    if not CONTROL:
        rows += f"new{trips},New {trips},Town,\n"
        load(registrar, rows).must()
        join(registrar, f"new{trips}")
        sync(registrar)
    trip(hana, cora)
has_come = any(ORDER in text for text in hana.fetch())
states = [line["state"] for line in cora("outbox").must().lines("message")]
verdict(
    has_come and trips == 1,
    f"after {trips} trips the order has {'' if has_come else 'not '}come; the outbox has {states}",
)
