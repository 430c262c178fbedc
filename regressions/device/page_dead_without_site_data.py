"""In a browser that is set not to let sites save data, the page works or says what is wrong. Promise: U4. Control: default settings."""

import json

from browser import Browser, Tab
from local_network import CONTROL, ROOT, Worker, up, verdict
from page_kit import Page, befriend

up()
worker = Worker()
befriend(worker, "office", Worker())
if not CONTROL:
    (ROOT / "browser/Default").mkdir(parents=True)
    (ROOT / "browser/Default/Preferences").write_text(
        json.dumps({"profile": {"default_content_setting_values": {"cookies": 2}}})
    )
browser = Browser()
tab = Tab(browser, Page(worker).link)
works, words = tab.shows("office", 8), " ".join(tab.words().split())
browser.close()
verdict(works or "browser" in words, f"the page says: {words}")
