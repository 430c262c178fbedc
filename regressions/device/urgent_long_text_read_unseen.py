"""An urgent text stays marked until it has been on screen. Promise: U8. In low-data mode only "long message" was.
Control: its conversation is not opened."""

import time

from browser import Browser, Tab
from device_kit import noise
from local_network import CONTROL, Worker, need, up, verdict
from page_kit import Page, befriend

up()
worker, friend = Worker(), Worker()
key = befriend(worker, "office", friend)
worker("low-data", "on").must()
browser = Browser()
tab = Tab(browser, f"{Page(worker).link}#{'' if CONTROL else key}")
need(tab.shows("office", 30), "the page never loaded")
friend("send", worker.address, f"EVACUATE {noise(12_000)}", "--urgent", "--wait").must()
need(tab.shows("long message", 10), "it never came")
time.sleep(2)
need("EVACUATE" not in tab.words(), "the text was shown")
tab.value("location.hash = ''")
worker("low-data", "off").must()
worker("sync").must()
time.sleep(1)
browser.close()
listed = worker("history").must().lines("conversation")[0]
verdict(
    listed["urgent"], f"its text has come and was never on screen: unread {listed['unread']}, urgent {listed['urgent']}"
)
