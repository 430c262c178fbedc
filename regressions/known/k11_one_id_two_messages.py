"""A reader sees one message under one sender's `--id`, in `history` and on a later device. Promises: B3, C10, C11.
Control: the two texts are under 8,000 bytes."""

from local_network import CONTROL, Worker, need, up, verdict
from rig import at, noise

up()
size = 2_000 if CONTROL else 20_000
first, second = "first " + noise(size), "second " + noise(size)
sender = Worker()
spare = sender.restored()


def versions(texts):
    return [text.split()[0] for text in texts if text in (first, second)]


# A catch-up, which shows the newest mail first.
reader = Worker()
sender("send", reader.address, first, "--id", "report", "--wait").must()
for number in range(150):
    sender("send", reader.address, f"{number} {noise(600)}", "--timeout", 0).must()
sender("sync").must()
at(spare, "send", reader.address, second, "--id", "report", "--wait")
printed = versions(reader.fetch())
history = versions(line["text"] for line in reader("history", sender.address, "--limit", 500).must().lines("message"))
need("first" in printed, "the first text never came")

# A new device, after the old one has dropped the first text.
old = Worker()
sender("send", old.address, first, "--id", "report", "--wait").must()
need(versions(old.fetch()) == ["first"], "the first text never came")
old("drop").must()
at(spare, "send", old.address, second, "--id", "report", "--wait")
on_old, on_new = versions(old.fetch()), versions(old.restored().fetch())
verdict(
    history == printed == on_old == ["first"] and "second" not in on_new,
    f"after a catch-up fetch printed {printed} and history has {history}; after a drop the old device has {on_old}, a new one {on_new}",
)
