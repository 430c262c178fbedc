"""A restored device has more of a colleague's files waiting than strangers may take. Its fetches must bring them, and print a
text under the colleague's name. Control: the device that enrolled fetches."""

import os

from local_network import CONTROL, ROOT, up, verdict
from office import office

up()
registrar, amina, zoe = office("E1,Amina,Goma,\nE2,Zoe,Goma,\n")
(ROOT / "photo").write_bytes(os.urandom(2_000_000))
amina("send", "Zoe", "photo", "--file", ROOT / "photo", "--wait").must()
amina("send", "Zoe", "hello", "--wait").must()
reader = zoe if CONTROL else zoe.restored()
reader("disk-budget", "--strangers", 1).must()
printed = [line for _ in range(3) for line in reader("fetch", "--timeout", 10).lines("message")]
shown = [(line["from_name"], line["request"]) for line in printed if line["text"] == "hello"]
states = [line["file"]["state"] for line in reader("history", "Amina").must().lines("message") if line.get("file")]
verdict(
    states == ["here"] and shown == [("Amina", False)],
    f"the colleague's file is {states}, and the name and request of their text are {shown}",
)
