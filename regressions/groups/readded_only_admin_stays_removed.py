"""A worker is removed, added again, and then handed the group. Both of their devices are in it, and get its posts.

No node or device fails. Promises: B1, B2, G2, G6. Control: the founder stays, so the group has two admins.
"""

from local_network import CONTROL, Worker, group, need, up, verdict


def state(device: Worker) -> str:
    return device("group", "list").must().lines("group")[0]["group"]["state"]


up()
founder, phone, member = Worker(), Worker(), Worker()
group("team", founder, [phone, member])
laptop = phone.restored()
laptop("contact", "add", "admin", founder.address).must()
laptop("sync").must()

founder("group", "remove", "team", phone.address, "--wait").must()
laptop("sync").must()
need(state(laptop) == "removed", "the laptop did not hear of the removal")

founder("group", "add", "team", phone.address, "--wait").must()
founder("group", "admin", "add", "team", phone.address, "--wait").must()
phone("sync").must()
if not CONTROL:
    founder("group", "leave", "team", "--wait").must()
need(member.send("team", "the bridge is out"), "the post was not saved")
need("the bridge is out" in phone.fetch(), "the phone did not get the post")

codes = [device("sync").code for device in (laptop, phone, laptop)]
has_post = "the bridge is out" in laptop.fetch()
verdict(
    has_post and state(laptop) == "active",
    f"the syncs exit {codes}; the phone is {state(phone)}; the laptop is {state(laptop)} and {'has' if has_post else 'lacks'} the post",
)
