"""Leaving on the page sends the posts that were written before it first, also those that say "Preparing". Promises: G12, U5.
Control: the worker leaves once they are queued."""

from local_network import CONTROL, Worker, group, need, up, verdict, within
from page_kit import Page, photo

up()
admin, worker = Worker(), Worker()
group("team", admin, [worker])
key, picture, page = worker("group", "list").lines("group")[0]["key"], photo("pump.jpg", "8000x6000"), Page(worker)
need(page.post(key, "last photo", picture, "photo")[0] == page.post(key, "goodbye")[0] == 200, "the page refused")
if CONTROL:
    need(within(30, lambda: not page.state()["unqueued"]), "they were never queued")
need(
    page.call("ChangeGroup", group={"Key": list(bytes.fromhex(key))}, change="Leave")[0] == 200, "the leave was refused"
)
came = within(15, lambda: {"last photo", "goodbye"} <= set(admin.fetch()))
verdict(came, f"the admin has {admin.shown}; the page says {[one['problem'] for one in page.state()['unqueued']]}")
