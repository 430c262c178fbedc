"""On 0.6.0 "Driver" was Ann's and then Bob's, who is now called "Bob". Removing Bob must not remove Ann, who is added later.
The command may ask who she is, since her address could be one that Bob has lost.

--control: Bob never had that name.
"""

from local_network import CONTROL, Worker, group, need, verdict
from releases import up_old, upgrade

up_old()
admin, ann, bob = Worker(), Worker(), Worker()
admin("contact", "add", "Driver", ann.address).must()
admin("contact", "remove", "Driver").must()
if not CONTROL:
    admin("contact", "add", "Driver", bob.address).must()
admin("contact", "add", "Bob", bob.address).must()
upgrade()
group("team", admin, [ann, bob])
done = admin("group", "remove", "team", "Bob", "--wait")
if done.code == 2 and ann.address in done.err:
    admin("contact", "add", "Ann", ann.address).must()
    done = admin("group", "remove", "team", "Bob", "--wait")
done.must()
need(admin.send("team", "news"), "not saved")
verdict("news" in ann.fetch(), f"Ann has {ann.shown}; the command said {done.out.strip()} {done.err.strip()}")
