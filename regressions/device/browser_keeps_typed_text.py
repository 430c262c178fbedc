"""With a passphrase set, a text that was typed on the page, sent and deleted is nowhere on the disk in plain; nor is a contact's name.

Promises: P12, W21, and the page's `no-store`. Control: the fields have autocomplete="off", as the page's other fields have.
"""

import time

from browser import Browser, Tab
from local_network import CONTROL, ROOT, Worker, need, run, up, verdict
from page_kit import Page, befriend

up()
worker, friend = Worker(), Worker()
key = befriend(worker, "Zebulon", friend)
team = worker("group", "create", "team", "--wait").must() and worker("group", "list").lines("group")[0]["key"]
run("--home", worker.home, "passphrase", stdin="correct horse battery\n").must()
(ROOT / "pass").write_text("correct horse battery\n")
page, browser = Page(worker, env={"SWARMPOST_PASSPHRASE_FILE": str(ROOT / "pass")}), Browser()
tab = Tab(browser, f"{page.link}#{key}")
need(tab.shows("Zebulon", 30), "the page never loaded")
if CONTROL:
    tab.value("document.querySelectorAll('#text, #member').forEach((field) => field.autocomplete = 'off')")
tab.write("convoy leaves at dawn")
time.sleep(6)  # The worker reads it over.
tab.enter()
need(tab.shows("Saved", 20), "it was not sent")
tab.value("document.querySelector('.message button').click()")
time.sleep(0.5)
tab.value("document.querySelector('#agree').click()")
need(tab.shows("No messages yet", 5), "it was not deleted")
tab.value(f"location.hash = '{team}'")
time.sleep(1)
tab.value("document.querySelector('[data-opens=details]').click(); document.querySelector('#member').focus()")
tab.call("Input.insertText", text="Zebulon")
tab.call("Input.dispatchKeyEvent", type="keyDown", key="Enter", text="\r", windowsVirtualKeyCode=13)
time.sleep(5)
browser.close()
found = [
    f"{words!r} in {file.relative_to(ROOT)}"
    for file in (ROOT / "browser").rglob("*")
    if file.is_file()
    for words in ("convoy leaves at dawn", "Zebulon")
    if any(words.encode(code) in file.read_bytes() for code in ("utf-8", "utf-16le"))
]
verdict(not found, f"after the browser has closed: {found}")
