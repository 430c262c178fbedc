"""A worker who loses a laptop on 0.6.0, and restores with this release, finds each group's name leading to the same group, or nowhere.

Promises: W24, W26. Control: the laptop was upgraded, and synced, before it was lost.
"""

from local_network import CONTROL, Worker, need, verdict
from releases import up_old, upgrade

up_old()
worker, jonas, leila = Worker(), Worker(), Worker()
worker("contact", "add", "Jonas", jonas.address).must()
jonas("group", "create", "team", worker.address, "--wait").must()
worker("sync").must()
worker("group", "create", "team", leila.address, "--wait").must()
own = {line["name"]: line["group"]["you_are_admin"] for line in worker("group", "list").must().lines("group")}
need(own == {"team": True, "team-2": False}, "Jonas's group is not `team-2`")
upgrade()
if CONTROL:
    worker("sync").must()
device = worker.restored()
device("contact", "add", "Jonas", jonas.address).must()
device("sync").must()
is_saved = device.send("team-2", "for Jonas again")
verdict(
    "for Jonas again" not in leila.fetch(), f"saved: {is_saved}; Jonas has {jonas.fetch()}, and Leila {leila.shown}"
)
