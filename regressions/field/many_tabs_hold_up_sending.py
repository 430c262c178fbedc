"""With the chat page open in eight tabs, one for each conversation, a text that is entered after a quiet while is saved within 5 s.

Promise: U4. Control: three tabs. Needs chromium.
"""

import os
import time

from browser import Browser, Tab, page_link
from local_network import CONTROL, Worker, need, up, verdict

TEXT = "Leave the camp now"

up()
coordinator, team = Worker(), [Worker() for _ in range(3 if CONTROL else int(os.environ.get("TABS", 8)))]
for number, worker in enumerate(team):
    coordinator("contact", "add", f"worker{number}", worker.address).must()
keys = [line["key"] for line in coordinator("contact", "list").must().lines("contact")]
link, browser = page_link(coordinator), Browser()
for number, key in enumerate(keys):
    tab = Tab(browser, f"{link}#{key}")
    need(tab.shows(f"worker{number}", 40), "the page never loaded")
# For 20 s Chromium keeps requests for one address in line, on one connection.
time.sleep(28)

tab.write(TEXT)
tab.enter()
began = time.monotonic()
time.sleep(1)
is_on_screen = TEXT in tab.words() + tab.value("document.querySelector('textarea#text').value")
while TEXT not in team[-1].fetch() and time.monotonic() - began < 60:
    time.sleep(0.2)
waited = time.monotonic() - began
browser.close()
verdict(
    waited <= 5,
    f"with {len(team)} tabs a text took {waited:.1f} s to arrive, and after 1 s it was {'' if is_on_screen else 'not '}on the screen",
)
