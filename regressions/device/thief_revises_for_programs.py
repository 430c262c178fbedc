"""A program that follows docs/reference/scripting.md keeps an order which a signed-out device has corrected or withdrawn.
Control: that device sends plain messages."""

from linked_kit import history, linked, phrase, settle
from local_network import CONTROL, Worker, need, up, verdict

up()
stolen, reader = Worker(), Worker()
reader("contact", "add", "Amina", stolen.address).must()
spare = linked(stolen)
rows = [stolen("send", reader.address, text, "--wait").must().lines("sent")[0]["row"] for text in ("NORTH", "EAST")]
settle(stolen, spare)
spare("sign-out", "--phrase", stdin=phrase(stolen)).must()
settle(spare)
for words in ("correct", rows[0], "AMBUSH"), ("withdraw", rows[1]):
    stolen(*(("send", reader.address, "AMBUSH") if CONTROL else words), "--wait").must()
settle(reader)
need([line["doubt"] for line in history(reader, "Amina")][2:] == ["signed_out"] * 2, "the theft is not known")

kept = {}
for line in reader("fetch", "--after", "start").must().lines("message"):
    if not line["superseded"]:
        kept[(line["revises"] or line)["id"]] = line["text"]
verdict({"NORTH", "EAST"} <= set(kept.values()), f"the program has {list(kept.values())}")
