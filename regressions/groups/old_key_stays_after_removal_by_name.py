"""`group remove NAME` puts out the key that had that name on 0.6.0. Promise: G4. Control: the name keeps its key."""

from local_network import CONTROL, Worker, need, verdict
from releases import up_old, upgrade
from teams import change, sync

up_old()
admin, lost, new = Worker(), Worker(), Worker()
admin("contact", "add", "Amina", lost.address).must()
for name in "north", "south":
    change(admin, "create", name, "Amina")
sync(lost)
if not CONTROL:
    admin("contact", "remove", "Amina").must()
    admin("contact", "add", "Amina", new.address).must()
    change(admin, "add", "south", "Amina")
upgrade()
codes = [admin("group", "remove", name, "Amina", "--wait").code for name in ("north", "south")]
need(all(admin.send(name, f"for {name}") for name in ("north", "south")), "a post was not saved")
read = lost.fetch() + new.fetch()
verdict(codes == [0, 0] and not read, f"the removals exit {codes}; Amina's keys read {read}")
