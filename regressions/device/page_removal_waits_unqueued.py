"""A post that is written on the page after a removal never reaches the removed person, also while photos are being prepared.

Promises: G10, G4. Control: no photos are being prepared.
"""

import time

from browser import Browser, Tab
from device_kit import Listener
from local_network import CONTROL, Worker, group, need, up, verdict, within
from page_kit import Page, befriend, photo

up()
admin, jonas, leila, amina = Worker(), Worker(), Worker(), Worker()
group("team", admin, [jonas, leila])
befriend(admin, "Jonas", jonas)
key, team = befriend(admin, "Amina", amina), admin("group", "list").lines("group")[0]["key"]
picture, follower, page, browser = photo("pump.jpg"), Listener(jonas, "fetch", "--follow"), Page(admin), Browser()
tab = Tab(browser, f"{page.link}#{key}")
need(tab.shows("Amina", 30), "the page never loaded")
for _ in range(0 if CONTROL else 10):
    tab.attach(picture)
    time.sleep(0.1)
    tab.enter()
tab.value(f"location.hash = '{team}'")
need(tab.shows("3 members", 10), "the group never showed")
tab.value("document.querySelector('[data-opens=details]').click()")
time.sleep(0.5)
tab.value(f"document.querySelector('li[title=\"{jonas.address}\"] button:last-child').click()")
need(tab.shows("from this group?", 5), f"no question was asked: {tab.words()}")
tab.value("document.querySelector('#agree').click()")
time.sleep(1)
tab.value("document.querySelector('#details').close()")
tab.write("after the removal")
tab.enter()
need(within(60, lambda: "after the removal" in leila.fetch()), "the post never went")
need(within(60, lambda: len(admin("group", "members", "team").lines("member")) == 2), "the removal was never made")
verdict("after the removal" not in follower.texts(), f"the removed person has {follower.texts()}")
