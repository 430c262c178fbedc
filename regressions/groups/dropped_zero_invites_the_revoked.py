"""A revoked person stays revoked, even if a later file has them (E4). Their row stays in the spreadsheet, which then drops the
first zero of their ID. They must get no new invite.

--control: the ID keeps its zero.
"""

from local_network import CONTROL, Worker, up, verdict
from office import load

up()
ROWS = "0999,Zoe,Goma,Water\n1000,John,Goma,Water\n"
registrar = Worker()
load(registrar, ROWS, "--wait").must()
registrar("staff", "revoke", "0999", "--wait").must()
again = load(registrar, ROWS if CONTROL else ROWS[1:], "--wait")
states = {one["id"]: one["state"] for one in registrar("staff", "list", "Zoe").must().lines("colleague")}
verdict(set(states.values()) == {"revoked"}, f"exit {again.code}; Zoe's rows are {states}")
