"""A restored device shows nothing that a blocked sender had sent. Promise: W26. Control: the first device fetches."""

from local_network import CONTROL, Worker, each, need, up, verdict

up()


def is_shown(_: int) -> bool:
    worker, pest = Worker(), Worker()
    worker("contact", "block", pest.address).must()
    worker("sync").must()
    need(pest.send(worker.address, "unwanted"), "it was not saved")
    return bool((worker if CONTROL else worker.restored()).fetch())


shown = sum(each(is_shown, range(8), 4))
verdict(not shown, f"{shown} of 8 devices showed it")
