"""Somebody is moved out of a team. A poster who has not synced since then calls its roll. The board must not list that person,
who was never called, as unreachable.

Promise: H4. --control: the poster has synced first.
"""

from local_network import CONTROL, up, verdict
from office import load, office, sync
from orders_kit import board

up()
rows = "E1,Amina,Goma,convoy\nE2,Bob,Goma,convoy\nE3,Chen,Goma,{}\n"
registrar, poster, member, moved = office(rows.format("convoy"))
registrar("group", "poster", "add", "convoy", "Amina", "--wait").must()
sync(poster, member, moved)
load(registrar, rows.format("stores")).must()
sync(registrar, registrar)
if CONTROL:
    sync(poster)
poster("roll-call", "start", "convoy", "Report", "--wait").must()
member("fetch").must()
member("roll-call", "safe", "--wait").must()
head, entries = board(poster)
shown = [(one["name"], one["state"]) for one in entries]
verdict(
    moved.address not in [one["address"] for one in entries], f"the board has {shown}, incomplete={head['incomplete']}"
)
