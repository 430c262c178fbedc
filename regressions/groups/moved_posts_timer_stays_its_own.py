"""An admin moves a timed post to a group that has no timer. It must disappear for each reader, and it must
set nobody's timer, which would erase later posts.

--control: the post is not moved.
"""

from local_network import CONTROL, Worker, group, need, up, verdict
from teams import change

up()
admin, readers = Worker(), [Worker(), Worker()]
for reader in readers:
    reader("contact", "add", "admin", admin.address).must()
change(admin, "create", "new", *(reader.address for reader in readers))
group("old", admin, readers[:1], [readers[1].address])
need("hello" in readers[1].fetch(), "the second reader reads nothing")
admin("timer", "old", "1h").must()
admin("send", "old", "timed", "--timeout", 0).must()
if not CONTROL:
    admin("group", "move-posts", "old", "new", "--wait").must()
admin("sync").must()
timers = [it["disappears_after"] for reader in readers for it in reader("fetch").must().lines("message")]
for one in admin, *readers:
    timers += [it["disappears_after"] for it in one("send", "new", "later", "--wait").must().lines("sent")]
verdict(timers == [3600, 3600, None, None, None], f"the moved post and three later ones have the timers {timers}")
