"""A note to oneself is once in its conversation, as the page shows it. Promise: B3. Control: it is to somebody else."""

from local_network import CONTROL, Worker, need, up, verdict
from page_kit import Page

up()
me = Worker()
to = Worker() if CONTROL else me
need(me.send(to.address, "Fuel on Friday", 60), "the note was not saved")
me("sync").must()
key = me("history").must().lines("conversation")[0]["key"]
shown = Page(me).thread(key)
need(shown, "the note is not in the history")
verdict(len(shown) == 1, f"the note is shown {len(shown)} times")
