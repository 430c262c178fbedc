"""A click on Cancel stops a file that is being uploaded. Promise: W9, on the page. The button is held for 120 ms, as by a hand.
Control: the link is down, so that nothing is redrawn."""

import os
import time

from browser import Browser, Tab
from device_kit import Link
from local_network import CONTROL, ROOT, Worker, need, up, verdict
from page_kit import Page, befriend

up()
worker, friend = Worker(), Worker()
key, browser = befriend(worker, "office", friend), Browser()
(ROOT / "file").write_bytes(os.urandom(20_000_000))
tab = Tab(
    browser, f"{Page(worker, env=Link(allowance=0 if CONTROL else float('inf'), up_rate=600_000).env).link}#{key}"
)
need(tab.shows("office", 30), "the page never loaded")
lost = 0
for _ in range(12):
    if not worker("outbox").lines("message"):
        worker("send", "office", "--file", ROOT / "file", "--timeout", 0, stdin="")
    time.sleep(2.5)
    find = "[...document.querySelectorAll('.message button')].find((one) => one.innerText == 'Cancel')"
    box = tab.value(f"{find}?.getBoundingClientRect().toJSON()")
    need(box, "there is no Cancel")
    where = {"x": box["x"] + box["width"] / 2, "y": box["y"] + box["height"] / 2, "button": "left", "clickCount": 1}
    tab.call("Input.dispatchMouseEvent", type="mousePressed", **where)
    time.sleep(0.12)
    tab.call("Input.dispatchMouseEvent", type="mouseReleased", **where)
    time.sleep(1)
    lost += bool(worker("outbox").lines("message"))
browser.close()
verdict(not lost, f"{lost} of 12 clicks on Cancel did nothing, and the upload went on")
