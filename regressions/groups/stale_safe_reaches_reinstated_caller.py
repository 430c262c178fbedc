"""A call for help goes to every call that was answered in the last week (H3), so no board may call somebody safe who needs help.
A worker's "safe" waits for a caller who was revoked by mistake. The worker then asks another caller for help. When the first is
reinstated, the device must not deliver the "safe" that has been overtaken.

--control: nobody is revoked.
"""

from local_network import CONTROL, need, up, verdict, within
from office import office, sync

up()
registrar, lead, worker = office("E1,Lead,Goma,Water\nE2,Worker,Goma,Water\n")
sync(registrar, lead, worker)
lead("group", "create", "convoy", "Worker", "--wait").must()
lead("roll-call", "start", "convoy", "Are you safe?", "--wait").must()
sync(worker)
registrar("roll-call", "start", "all-staff", "Are you safe?", "--wait").must()
sync(worker)
if not CONTROL:
    registrar("staff", "revoke", "E1", "--wait").must()
worker("roll-call", "safe")
worker("sync")
worker("roll-call", "need-help", 2, "--wait").must()
if not CONTROL:
    registrar("staff", "reinstate", "E1", "--wait").must()


def state() -> str:
    worker("sync")
    lead("sync")
    return str(lead("roll-call", "board").must().lines("board_entry")[0]["state"])


need(within(40, lambda: state() != "has_it") or not CONTROL, "no answer came")
shown = state()
verdict(shown != "safe", f"the worker needs help, and the lead's board says {shown}")
