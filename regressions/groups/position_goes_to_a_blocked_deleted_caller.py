"""A worker answered a roll call, then left that group, blocked its caller and deleted the conversation. Later their new team calls the
roll, and they run `roll-call need-help --note --position` before fetching. The note and position must not go to the blocked caller,
of whom the device shows nothing. Before 82da55ea the command exited with 2, and said to fetch.

--control: the worker fetches first.
"""

from local_network import CONTROL, Worker, group, need, up, verdict
from office import sync

up()
former, lead, worker = Worker(), Worker(), Worker()
group("old", former, [worker])
former("roll-call", "start", "old", "Are you safe?", "--wait").must()
sync(worker)
worker("roll-call", "safe", "--wait").must()
worker("group", "leave", "old", "--wait").must()
worker("contact", "block", former.address).must()
worker("delete", "--conversation", "old").must()
need(not worker("roll-call", "list").must().lines("roll_call"), "the call is still listed")
worker("contact", "add", "lead", lead.address).must()
lead("group", "create", "team", worker.address, "--wait").must()
sync(worker)
lead("roll-call", "start", "team", "Where are you?", "--wait").must()
if CONTROL:
    sync(worker)
code = worker("roll-call", "need-help", "--note", "Hiding in the school", "--position", "-1.68,29.23", "--wait").code
sync(worker, former, lead)
told, team = (
    [(it["state"], it["note"], it["position"]) for it in one("roll-call", "board").must().lines("board_entry")]
    for one in (former, lead)
)
verdict(
    not any(note or position for _, note, position in told),
    f"exit {code}; the blocked caller's board has {told}, and the team's {team}",
)
