"""A name that the worker uses on their phone does not lead to another group on their laptop. Two contacts rename their groups to
"clinic" while the laptop is off; the phone has them as clinic and clinic-2, and posts to both. It takes the list to be answered before the records, so 48 workers try it.
Promise: W24, groups.md ("Another of their devices gives such a name to no other group"). Control: the laptop syncs after each rename too."""

from local_network import CONTROL, NET, Worker, each, need, run, verdict
from teams import change, sync

run("local", "up", "--dir", NET, "--nodes", 24).must()
run("network", "status", "--wait", "60s").must()


def reaches_the_wrong_group(_: int) -> bool:
    laptop, amina, jonas = Worker(), Worker(), Worker()
    phone, admins = laptop.restored(), {"north": amina, "south": jonas}
    for name, admin in admins.items():
        for device in laptop, phone:
            device("contact", "add", f"admin of {name}", admin.address).must()
        change(admin, "create", name, laptop.address)
    sync(laptop, phone, laptop)
    for name, admin in admins.items():
        change(admin, "rename", name, "clinic")
        sync(phone, *[laptop] * CONTROL)
    need(phone.send("clinic", "first") and phone.send("clinic-2", "second"), "the phone's posts were not saved")
    need(amina.fetch() == ["first"], "clinic is not Amina's on the phone")
    sync(phone, laptop)
    return laptop.send("clinic", "for Amina's clinic") and "for Amina's clinic" in jonas.fetch()


wrong = sum(each(reaches_the_wrong_group, range(48), 16))
verdict(not wrong, f"{wrong} of 48 posts to clinic were saved in the other group")
