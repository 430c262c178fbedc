"""A dropped file comes again, whole and once, when the sender's restored device sends it under its ID with another packing.
Promises: F10, C10, N1150. Control: the sender's first device sends it again."""

import os

from local_network import CONTROL, ROOT, Worker, need, up, verdict

up()
sender, reader = Worker(), Worker()
spare = reader.restored()
spare("low-data", "on").must()
(ROOT / "survey").write_text(os.urandom(90_000).hex())
words = "send", reader.address, "the survey", "--file", ROOT / "survey", "--id", "survey-7", "--wait"
sender(*words).must()
spare("fetch").must()
for command in "fetch", "drop":
    reader(command).must()
spare("fetch").must()
(lost,) = spare("history", sender.address).must().lines("message")
need(lost["file"]["state"] == "lost", "the file was not lost")
(sender if CONTROL else sender.restored())(*words, "--no-compress").must()
spare("low-data", "off").must()
for device in spare, reader:
    device("fetch").must()
counts = [len(device("history", sender.address).must().lines("message")) for device in (spare, reader)]
saved = spare("save", lost["row"], "--downloads", ROOT / "copies")
is_whole = [copy.read_bytes() for copy in ROOT.glob("copies/survey*")] == [(ROOT / "survey").read_bytes()]
verdict(is_whole and counts == [1, 1], f"`save` exits {saved.code}, and the histories have {counts} messages")
