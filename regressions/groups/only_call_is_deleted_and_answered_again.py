"""A worker asks for help in their only roll call, and deletes it. They must still be able to say that they are safe, and then that
they need help again (H4). A note must not go there unseen (H2).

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
seen: list[object] = []
for answer in "safe", "need-help":
    if not CONTROL:
        worker("roll-call", "delete", 1)
        # The worker cannot see who would get a note.
        seen.append(worker("roll-call", answer, "--note", "secret", "--wait").code)
    seen.append(worker("roll-call", answer, "--wait").code)
    sync(lead)
    seen += [it["state"] + it["note"] for it in lead("roll-call", "board").must().lines("board_entry")]
refused = [] if CONTROL else [2]
verdict(seen == [*refused, 0, "safe", *refused, 0, "needs_help"], f"the exit codes and the board were {seen}")
