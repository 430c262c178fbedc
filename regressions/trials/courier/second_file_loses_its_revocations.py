"""Mail that was saved after its sender's revocation bears no name and is not urgent (E6), by courier too (CO13).

A newcomer enrols just before a shutdown, and gets the staff list by courier. They pack the next file before the one that
brings the list has come back, as with two drivers. The later file has a revocation, and an urgent text from the revoked device.
Control: the device has a staff list before it packs the two files.
"""

from camp import carry, pack, take, trip
from local_network import CONTROL, need, up, verdict
from office import join, load, office, sync

ROWS = "E1,Boss,Goma,Water\nE2,Driver,Goma,Water\n"

up()
registrar, boss, driver = office(ROWS)
load(registrar, ROWS + "E3,Newcomer,Goma,Water\n").must()
worker = join(registrar, "E3")
sync(registrar, boss)
# The first brings the invitations, and the second the keys of all-staff. The third asks for the staff list.
for _ in range(3 if CONTROL else 2):
    trip(driver, worker, "--size", 2)

first, second = pack(worker, "--size", 2), pack(worker, "--size", 2)
[first] = carry(driver, first)
registrar("staff", "revoke", "E1", "--wait").must()
sync(registrar)
need(
    boss("send", worker.address, "Come to the bridge tonight", "--urgent", "--wait").lines("sent")[0]["state"]
    == "saved",
    "not saved",
)
[second] = carry(driver, second)

take(worker, first)
need(worker("staff", "list", "Boss").must().lines("colleague"), "the first file did not bring the staff list")
opened = take(worker, second)
[line], [totals] = opened.lines("message"), opened.lines("opened")
verdict(
    line["doubt"] is not None and not line["urgent"],
    f"the revoked device's text is from {line['from_name']!r}, with the doubt {line['doubt']!r}; urgent: {line['urgent']}; "
    f"requests unanswered: {totals['unanswered']}",
)
