"""A worker blocks somebody on the laptop, which syncs. That person then writes. The phone's next `fetch` must not show it.
The list and the mail race, so ten workers try. Control: the phone syncs between the block and the message."""

from local_network import CONTROL, Worker, each, need, up, verdict


def is_shown(_: int) -> bool:
    laptop, pest = Worker(), Worker()
    phone = laptop.restored()
    laptop("contact", "add", "Pest", pest.address).must()
    for device in laptop, phone:
        device("sync").must()
    laptop("contact", "block", "Pest").must()
    laptop("sync").must()
    if CONTROL:
        phone("sync").must()
    need(pest.send(laptop.address, "abuse"), "the message was not saved")
    return bool(phone.fetch())


up()
shown = sum(each(is_shown, range(10), 3))
verdict(not shown, f"{shown} of 10 phones show it")
