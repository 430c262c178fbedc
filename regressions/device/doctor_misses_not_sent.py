"""`doctor` names a message from the page that could not be queued, which commands.md counts as refused. Promise: W28. Control: there is none."""

from local_network import CONTROL, ROOT, Worker, need, up, verdict, within
from page_kit import Page, befriend

up()
worker = Worker()
key, page = befriend(worker, "office", Worker()), Page(worker)
(ROOT / "bad.jpg").write_text("no picture")
page.post(key, "caption", ROOT / "bad.jpg", *["photo"] * (not CONTROL))
need(within(10, lambda: not page.state()["progress"]["queued"]), "it stayed queued")
refused, checked = worker("status").lines("status")[0]["refused"], worker("doctor")
verdict(
    bool(refused) == bool(checked.code),
    f"status has {refused} refused; doctor exits {checked.code}: {checked.lines('check')[-1]['detail']}",
)
