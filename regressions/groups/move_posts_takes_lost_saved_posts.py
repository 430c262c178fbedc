"""A worker who is out of a group moves their one waiting post to another group. The first group's swarm has had a loss, so their
old posts, saved and read long ago, are in the outbox too. Those must not reach the other group. Control: no swarm is lost."""

from burning import burn
from local_network import CONTROL, Worker, group, need, swarm, verdict

members = swarm()
admin, worker, outsider = Worker(), Worker(), Worker()
group("clinic", admin, [worker])
group("drivers", worker, [outsider])
need(worker.send("clinic", "a patient's name") and len(admin.fetch()), "the old post was not read")
admin("group", "remove", "clinic", worker.address, "--wait").must()
worker("send", "clinic", "the road is open", "--timeout", 0).must()
worker("sync", "--timeout", 5)
if not CONTROL:
    burn(members)
for device in admin, worker:
    device("sync", "--timeout", 5)
worker("group", "vouch", "drivers")
worker("group", "move-posts", "clinic", "drivers").must()
worker("sync", "--timeout", 5)
verdict(outsider.fetch() == ["hello", "the road is open"], f"the other group has {outsider.shown}")
