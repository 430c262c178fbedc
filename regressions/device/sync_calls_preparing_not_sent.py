"""`sync` does not call a photo "not sent" that the page is preparing, and then sends. Promises: W1, W15, N921.
Control: it is written before the `sync` begins."""

import random
import time

from device_kit import finish, start
from local_network import CONTROL, Worker, need, up, verdict, within
from page_kit import Page, befriend, photo

up()
worker, friend, picture = Worker(), Worker(), photo("pump.jpg", "2000x1500")
key, page = befriend(worker, "friend", friend), Page(worker)
for trial in range(1, 41):
    syncing = None if CONTROL else start(worker, "sync")
    time.sleep(random.uniform(0, 0.04))
    need(page.post(key, f"photo {trial}", picture, "photo")[0] == 200, "the page refused")
    synced = finish(syncing or start(worker, "sync"))
    need(within(30, lambda: f"photo {trial}" in friend.fetch()), "the photo never came")
    if "not sent" in synced.err:
        verdict(False, f"trial {trial}: `sync` exits {synced.code}: {synced.err.strip()[-75:]}; yet the photo arrived")
verdict(True, "40 trials")
