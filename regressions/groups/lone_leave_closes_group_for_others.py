"""An admin who is alone in a group leaves it, without `--close`. Every node is restored from before that. Their other
device, which has not heard, adds somebody, and is told that this is in force. The first device then connects. No leave may
close the group for that person without `--close` or a confirmation.

--control: nobody leaves.
"""

import shutil

from linked_kit import linked, settle
from images import copy_image
from local_network import CONTROL, NET, ROOT, Worker, run, up, verdict

up()
phone, member = Worker(), Worker()
member("contact", "add", "admin", phone.address).must()
phone("group", "create", "team", "--wait").must()
laptop = linked(phone)
settle(laptop, phone)
run("local", "down", "--dir", NET).must()
copy_image(NET / "nodes", ROOT / "backup")
run("local", "up", "--dir", NET).must()
if not CONTROL:
    phone("group", "leave", "team", "--wait").must()
run("local", "down", "--dir", NET).must()
shutil.rmtree(NET / "nodes")
copy_image(ROOT / "backup", NET / "nodes")
run("local", "up", "--dir", NET).must()
run("network", "new-history", "--yes").must()
run("network", "status", "--wait", "60s").must()

laptop("group", "add", "team", member.address, "--wait").must()
member("sync")
settle(phone, laptop, member)
listed = member("group", "list").must().out
is_closed = '"closed"' in listed
verdict(not is_closed, f"the group is closed for the added member: {is_closed}")
