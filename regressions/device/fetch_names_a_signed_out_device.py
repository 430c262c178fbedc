"""`fetch` prints no signed-out device's message under its owner's name, if word of the sign-out lies before it in the mailbox.
It was a race, so many readers try. Control: each reader has synced first."""

from linked_kit import linked, phrase, settle
from local_network import CONTROL, Worker, each, need, up, verdict

READERS = 30

up()
stolen, readers = Worker(), each(lambda _: Worker(), range(READERS))
for number, reader in enumerate(readers):
    stolen("contact", "add", f"reader {number}", reader.address).must()
each(lambda reader: reader("contact", "add", "Amina", stolen.address).must(), readers)
spare = linked(stolen)
settle(stolen, spare)
spare("sign-out", "--phrase", stdin=phrase(stolen)).must()
settle(spare)
need(all(stolen.send(reader.address, "AMBUSH", 60) for reader in readers), "no mail is saved")
if CONTROL:
    each(settle, readers)
printed = sum(each(lambda reader: reader("fetch").must().lines("message"), readers, 6), [])
need(len(printed) == READERS, "some mail never came")
named = sum(line["from_name"] is not None for line in printed)
verdict(named == 0, f"{named} of {READERS} readers were shown the thief's message as Amina's")
