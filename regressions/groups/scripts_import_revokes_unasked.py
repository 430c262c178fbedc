"""A script imports a spreadsheet that lacks a row by mistake, and gives no `--revoke`. Nobody must be revoked.
Control: the file lacks nobody."""

from local_network import CONTROL, Worker, up, verdict
from office import load

up()
ROWS = "E1,Zoe,Goma,Water\nE2,John,Goma,Water\n"
registrar = Worker()
load(registrar, ROWS, "--wait").must()
load(registrar, ROWS if CONTROL else ROWS.splitlines()[0])
state = registrar("staff", "list", "John").must().lines("colleague")[0]["state"]
verdict(state == "invited", f"John is {state}")
