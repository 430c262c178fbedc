"""A revoked lead's device calls the roll in a group with a timer. The order is in doubt, so the call is not open. Once the timer has
erased its text, it must stay so: a call for help must still take its note and position to the true caller, and not to the thief's call.

--control: the group has no timer.
"""

import time

from local_network import CONTROL, need, up, verdict
from office import office, sync

up()
registrar, lead, worker = office("E1,Lead,Goma,\nE2,Worker,Goma,\n")
sync(registrar, lead, worker)
lead("group", "create", "convoy", "Worker", "--wait").must()
if not CONTROL:
    lead("timer", "convoy", "5s").must()
need(lead.send("convoy", "hello"), "a post was not saved")
registrar("roll-call", "start", "all-staff", "Are you safe?", "--wait").must()
sync(worker)
worker("roll-call", "safe", "--wait").must()
need(worker.send("convoy", "hi"), "a post was not saved")
registrar("staff", "revoke", "E1", "--wait").must()
lead("roll-call", "start", "convoy", "Where are you?", "--wait").must()
sync(worker)
need([call["open"] for call in worker("roll-call", "list").lines("roll_call")] == [False] * 2, "it was open at once")
worker.fetch()
time.sleep(7)
sync(worker)
opened = [call["group"] for call in worker("roll-call", "list").lines("roll_call") if call["open"]]
asked = worker("roll-call", "need-help", "--note", "Two hurt", "--position", "-1.68,29.23", "--wait", "--timeout", 5)
sync(registrar)
[entry] = registrar("roll-call", "board", "--find", "Worker").must().lines("board_entry")
verdict(
    not opened and entry["note"] == "Two hurt",
    f"open calls: {opened}; `need-help` exits with {asked.code}; the registrar has {entry['state']} at {entry['position']}",
)
