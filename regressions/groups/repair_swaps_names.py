"""After `repair`, a name that the worker has used for one group does not lead to another. Two contacts have each made a group
"clinic", so the second is "clinic-2". One page of mail.db is zeroed, that of the names, and the worker adds the contacts again, as
`repair` advises. Eight workers try it. Promise: W24. Control: a page of an index is zeroed."""

from damage import repair, spoil
from local_network import CONTROL, Worker, each, need, up, verdict
from teams import change, sync

up()


def reaches_the_wrong_group(_: int) -> bool:
    worker, amina, jonas = Worker(), Worker(), Worker()
    for name, admin in ("Amina", amina), ("Jonas", jonas):
        worker("contact", "add", name, admin.address).must()
        change(admin, "create", "clinic", worker.address)
        sync(worker)
    need(worker.send("clinic-2", "before") and "before" in jonas.fetch(), "clinic-2 is not Jonas's")
    spoil(worker, "messages_by_id" if CONTROL else "conversations")
    repair(worker)
    sync(worker)
    for name, admin in ("Amina", amina), ("Jonas", jonas):
        worker("contact", "add", name, admin.address).must()
    worker.send("clinic-2", "for Jonas's clinic")
    return "for Jonas's clinic" in amina.fetch()


wrong = sum(each(reaches_the_wrong_group, range(8), 4))
verdict(not wrong, f"{wrong} of 8 posts to clinic-2 were saved in the other group")
