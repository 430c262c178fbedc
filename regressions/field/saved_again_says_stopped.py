"""A file that is saved once more between Attach and Send goes, or the page says what is wrong with it. It does not say that the program has stopped.

Promises: U4, U6. Control: the file is left alone. Needs chromium.
"""

import time

from browser import Browser, Tab, page_link
from local_network import CONTROL, ROOT, Worker, need, up, verdict

up()
writer, reader = Worker(), Worker()
writer("contact", "add", "office", reader.address).must()
key = writer("contact", "list").must().lines("contact")[0]["key"]
browser = Browser()
tab = Tab(browser, f"{page_link(writer)}#{key}")
need(tab.shows("office", 30), "the page never loaded")
time.sleep(1)
sheet = ROOT / "stock.csv"
sheet.write_text("rice,40\n")
tab.attach(sheet)
need(tab.shows("stock.csv", 5), "the file was not attached")
time.sleep(2.5)
if not CONTROL:
    sheet.write_text("rice,40\nbeans,12\n")
tab.write("Today's stock")
false_alarms = 0
for _ in range(3):
    tab.enter()
    time.sleep(2)
    false_alarms += "has stopped" in tab.words()
    if reader.fetch():
        break
browser.close()
verdict(
    not false_alarms,
    f"the page said {false_alarms} times that the running program had stopped; {len(reader.shown)} of 1 arrived",
)
