"""A dropped note to oneself gets its file back when a restored device sends it under its ID with another packing.
Promises: F10, N934. Control: the same packing."""

import os

from local_network import CONTROL, ROOT, Worker, need, up, verdict

up()
reader = Worker()
spare = reader.restored()
spare("low-data", "on").must()
(ROOT / "survey").write_text(os.urandom(90_000).hex())
words = "send", reader.address, "the survey", "--file", ROOT / "survey", "--id", "survey-7", "--wait"
reader(*words).must()
spare("fetch").must()
for command in "fetch", "drop":
    reader(command).must()
spare("fetch").must()
(lost,) = spare("history", reader.address).must().lines("message")
need(lost["file"]["state"] == "lost", "the file was not lost")
reader.restored()(*words, *([] if CONTROL else ["--no-compress"])).must()
spare("low-data", "off").must()
spare("fetch").must()
states = [line["file"]["state"] for line in spare("history", reader.address).must().lines("message")]
verdict(states == ["here"], f"the resend exits 0, and the file is {states}")
