"""A worker who uses only the page learns that their invite was revoked, as every command tells them. Promises: U4, W16, B6 (their mail expires meanwhile).
Control: the older pass is not revoked."""

import time

from browser import Browser, Tab
from local_network import CONTROL, Worker, need, run, up, verdict
from page_kit import Page, befriend

up()
worker = Worker()
key = befriend(worker, "office", Worker())
worker("sync").must()
run("network", "pass", "rotate").must()
if not CONTROL:
    run("network", "pass", "revoke", 1).must()
browser = Browser()
tab = Tab(browser, f"{Page(worker).link}#{key}")
need(tab.shows("office", 30), "the page never loaded")
tab.write("hello")
tab.enter()
time.sleep(20)
words, synced = " ".join(tab.words().split()), worker("sync")
browser.close()
verdict(
    "Saved" in words or "invite" in words,
    f"sync exits {synced.code}: {synced.err.strip()[-120:]}; the page says: {words[-150:]}",
)
