"""A member said "safe" to the registrar's roll call eight days ago. The registrar has now corrected that order, so it is open
again. The member answers a poster's call, by its number as `needs` says, with "need help". That must reach both boards.

Promise: H3 ("need help" also goes to every call that is open). It needs libfaketime.
--control: the first answer was six days ago.
"""

from local_network import CONTROL, need, up, verdict
from office import office, sync
from orders_kit import board, later

DAYS = 6 if CONTROL else 8
up()
registrar, poster, bob = office("E1,Amina,Goma,Water\nE2,Bob,Goma,Water\n")
registrar("group", "poster", "add", "Water", "E1", "--wait").must()
sync(poster)
registrar("roll-call", "start", "all-staff", "Curfew at six", "--wait").must()
bob("fetch").must()
bob("roll-call", "safe", "--wait").must()
later(DAYS, registrar, "roll-call", "correct", "Evacuate now", "--wait").must()
later(DAYS, poster, "roll-call", "start", "Water", "Meet at the depot", "--wait").must()
later(DAYS, bob, "fetch").must()
listed = later(DAYS, bob, "roll-call", "list").must().lines("roll_call")
need([call["open"] for call in listed] == [True, True], "both calls should be open")
number = next(call["number"] for call in listed if call["group"] == "Water")
asked = later(DAYS, bob, "roll-call", "need-help", number, "--note", "Two hurt", "--wait")
need(asked.code == 0, f"need-help exited with {asked.code}")
later(DAYS, bob, "sync").must()
states = [next(one["state"] for one in board(caller)[1] if one["staff_id"] == "E2") for caller in (poster, registrar)]
verdict(
    states == ["needs_help"] * 2, f"need-help exits 0; the poster's board says {states[0]}, the registrar's {states[1]}"
)
