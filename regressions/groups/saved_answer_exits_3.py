"""A worker from outside answers a caller who has just been revoked, and deletes that call. Their answers to other calls are saved, so
`--wait` must exit with 0. Code 3 means "certainly not stored".

--control: the call is not deleted.
"""

from local_network import CONTROL, Worker, group, need, up, verdict
from office import office

up()
(registrar, lead), ann, boss = office("E1,Lead,Goma,\n"), Worker(), Worker()
group("convoy", lead, [ann], admin_as="lead")
ann.shown = []
group("home", boss, [ann])
lead("roll-call", "start", "convoy", "Are you safe?", "--wait").must()
ann.fetch()
registrar("staff", "revoke", "E1", "--wait").must()
need(ann("roll-call", "safe", 1, "--wait", "--timeout", 8).code == 3, "the first answer was not refused")
if not CONTROL:
    ann("roll-call", "delete", 1).must()
boss("roll-call", "start", "home", "Are you safe?", "--wait").must()
ann.fetch()
said = ann("roll-call", "safe", 2, "--wait", "--timeout", 8)
boss.fetch()
need(boss("roll-call", "board").lines("board_entry")[0]["state"] == "safe", "the answer did not arrive")
verdict(said.code == 0, f"the answer is on the board, and its command exits {said.code}: {said.err.strip()}")
