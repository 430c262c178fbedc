"""A worker asks for help in their only roll call, and deletes it. They must still be able to say that they are safe, and then that
they need help again (H4).

--control: the call is not deleted.
"""

from local_network import CONTROL, Worker, group, up, verdict
from office import sync

up()
lead, worker = Worker(), Worker()
group("convoy", lead, [worker])
lead("roll-call", "start", "convoy", "Are you safe?", "--wait").must()
sync(worker)
worker("roll-call", "need-help", "--wait").must()
seen = []
for answer in "safe", "need-help":
    if not CONTROL:
        worker("roll-call", "delete", 1)
    code = worker("roll-call", answer, "--note", answer, "--wait").code
    sync(lead)
    seen += [(code, it["state"], it["note"]) for it in lead("roll-call", "board").must().lines("board_entry")]
verdict(seen == [(0, "safe", "safe"), (0, "needs_help", "need-help")], f"the exit codes and the board were {seen}")
