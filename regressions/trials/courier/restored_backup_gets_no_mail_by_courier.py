"""A colleague's device that is restored from a backup in camp sends and gets mail by courier (V10, CO1, CO12).

The limits that wait for a link (CO13) do not include this. The worker has nine trips, and answers a roll call before the last.
Control: the device is restored from the phrase alone.
"""

from camp import queue, trip
from linked_kit import backup, from_backup
from local_network import CONTROL, need, up, verdict
from office import office, sync

TRIPS = 8

up()
registrar, boss, worker = office("E1,Boss,Goma,Water\nE2,Amina,Goma,Water\n")
sync(worker)
file = backup(worker)
need(boss.send(worker.address, "Where are you?"), "the text was not saved")
registrar("roll-call", "start", "all-staff", "Leave Goma", "--wait").must()

device = worker.restored() if CONTROL else from_backup(worker, file)
queue(device, "send", boss.address, "In camp")
for _ in range(TRIPS):
    trip(boss, device, "--size", 2)
answered = device("roll-call", "need-help", "--timeout", 0).code
[totals] = trip(boss, device, "--size", 2).lines("opened")
sync(registrar)
helped = registrar("roll-call", "board").must().lines("board")[0]["counts"]["needs_help"]
has_come, has_gone = "Where are you?" in device.shown, "In camp" in boss.fetch()
verdict(
    has_come and has_gone and helped == 1,
    f"after {TRIPS + 1} trips, a text has come: {has_come}, and one has gone: {has_gone}; `need-help` exited {answered}, "
    f"and the board has {helped} in need; requests unanswered: {totals['unanswered']}",
)
