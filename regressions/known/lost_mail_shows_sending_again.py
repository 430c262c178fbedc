"""An unnoticed restore loses a text and two files, one of which its sender has since deleted. In low-data mode the text goes again at once.
The large file shows `sending again` in words, in JSON and on the page until it may go, and then reaches a reader who had only its
head. The sender is told that the deleted file cannot go. Promises: B6, C9. Control: the operator runs `new-history`."""

from browser import Browser, Tab, page_link
from local_network import CONTROL, ROOT, Worker, need, verdict
from rig import at, back_up_everything, found, op, random_file, restore_images, settle

machines = sum(found(), [])
sender, reader, file = Worker(), Worker(), random_file(1_500_000)
sender("contact", "add", "Amina", reader.address).must()
back_up_everything(machines)
need(sender.send("Amina", "text"), "the text was not saved")
large, deleted = (
    sender("send", "Amina", caption, "--file", path, "--wait").must().lines("sent")[0]["row"]
    for caption, path in (("large", file), ("deleted", random_file(50_000)))
)
sender("delete", deleted, "--file").must()
for worker in sender, reader:
    worker("low-data", "on").must()
reader("sync").must()
restore_images(machines)
if CONTROL:
    op("network", "new-history", "--yes").must()
settle("40s")

synced = at(sender, "sync")
listed = [(line["row"], line["state"], line.get("sending_again")) for line in sender("outbox").lines("message")]
seen = {
    "the deleted file": "lost by the network" in synced.err,
    "JSON": listed == [(large, "saved", True)],
    "words": "sending again: the network lost it" in at(sender, "outbox").out,
}
tab = Tab(Browser(), page_link(sender))
need(tab.shows("Amina", 20), "the page did not open")
tab.value("[...document.querySelectorAll('a')].find((link) => link.textContent.includes('Amina')).click()")
seen["the page"] = tab.shows("sending again: the network lost it", 10)

sender("low-data", "off").must()
seen["the end"] = sender("sync").code == 0 and not sender("outbox").lines("message")
reader("sync").must()
history = reader("history", sender.address).lines("message")
seen["once"] = [line["text"] for line in history] == ["text", "large", "deleted"]
saved = at(reader, "save", history[1]["row"], "--downloads", ROOT / "saved")
seen["the file"] = saved.code == 0 and [one.read_bytes() for one in ROOT.glob("saved/*")] == [file.read_bytes()]
verdict(all(seen.values()), f"{seen}; the outbox had {listed}")
