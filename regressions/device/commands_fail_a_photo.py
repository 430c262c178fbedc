"""Three commands that run while the page prepares a photo do not make it "Not sent", nor let later mail pass it.

Promises: W3, U5, W7, W15. Control: the commands run once it is queued.
"""

import os
import time

from device_kit import finish, start
from local_network import CONTROL, ROOT, Worker, need, up, verdict, within
from page_kit import Page, befriend, photo

up()
worker, friend = Worker(), Worker()
key, picture, sheet = befriend(worker, "office", friend), photo("pump.jpg"), ROOT / "stock.csv"
sheet.write_bytes(os.urandom(20_000))
page = Page(worker)
for answer in page.post(key, "1 photo", picture, "photo"), page.post(key, "2 sheet", sheet), page.post(key, "3 text"):
    need(answer[0] == 200, f"the page refused: {answer}")
if CONTROL:
    need(within(30, lambda: not page.state()["unqueued"]), "it was never queued")
commands = [start(worker, word) for word in ("status", "history", "outbox")]
time.sleep(0.05)
synced = start(worker, "sync")
problems = set()
while any(child.poll() is None for child in [*commands, synced]):
    problems |= {one["problem"]["text"] for one in page.state()["unqueued"] if one["problem"]}
    time.sleep(0.01)
synced = finish(synced)
need(within(30, lambda: len(friend.fetch()) >= 3), f"only {friend.shown} arrived")
rows = sorted(friend("history", worker.address).lines("message"), key=lambda line: line["row"])
files = [line["text"] for line in rows if line["file"]]
verdict(
    not problems and files == sorted(files) and synced.code == 0,
    f"the page said {sorted(problems)}; sync exits {synced.code}; the mailbox has {[line['text'] for line in rows]}",
)
