"""A worker is revoked by mistake, and their device hears of it. The registrar reinstates them, and that is in force.
The worker's next command is `roll-call need-help --wait`, on a good link. The call for help must reach the caller.

Promises: E7 (a reinstatement brings the address back), E12 (it is in force), H3 ("need help" leaves at once).
--control: the worker syncs between the reinstatement and the call for help.
"""

from local_network import CONTROL, need, up, verdict
from office import office, sync
from orders_kit import board

up()
registrar, amina = office("E1,Amina,Goma,Water\n")
registrar("roll-call", "start", "Water", "Check in", "--wait").must()
amina("fetch").must()
registrar("staff", "revoke", "E1", "--wait").must()
need(amina("fetch").code != 0, "the revoked device still fetches")
registrar("staff", "reinstate", "E1", "--wait").must()
if CONTROL:
    sync(amina)
tries = [amina("roll-call", "need-help", "--note", "Two hurt", "--wait") for _ in range(2)]
sync(amina)
state = next(one["state"] for one in board(registrar)[1] if one["staff_id"] == "E1")
said = tries[-1].err.strip()[-110:]
verdict(
    state == "needs_help", f"need-help exits {[one.code for one in tries]} {said}; after a sync the board says {state}"
)
