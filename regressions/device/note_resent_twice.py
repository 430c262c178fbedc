"""A note to oneself that a second device has fetched and then sends again under its --id is once on its page. Promise: B3. Control: it has not fetched."""

from local_network import CONTROL, Worker, up, verdict
from page_kit import Page

up()
first = Worker()
second = first.restored()
first("send", first.address, "note", "--id", "n", "--wait").must()
if not CONTROL:
    second("fetch").must()
second("send", first.address, "note", "--id", "n", "--wait").must()
second("fetch").must()
key = second("history").must().lines("conversation")[0]["key"]
listed = [line["state"] for line in Page(second).thread(key)]
verdict(len(listed) == 1, f"its history has {listed}")
