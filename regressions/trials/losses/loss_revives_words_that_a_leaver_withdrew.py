"""Withdrawn words stay withdrawn (CW2), and corrected ones do not stand again (CW1), when a loss has mail sent again (M1).

A colleague sends two messages, withdraws one and corrects the other. All four are saved. The colleague is later revoked.
The swarm is lost before the reader has fetched them, and the colleague's device connects once more.

--control: the colleague is not revoked.
"""

from disasters import attend, burn
from linked_kit import history
from local_network import CONTROL, need, swarm, verdict
from office import office

members = swarm()
registrar, author, reader = office("E1,Amina,Goma,\nE2,Bakari,Goma,\n")
need(
    author.send(reader.address, "WRONG: the gate code is 4711") and author.send(reader.address, "WRONG: go north"),
    "no mail",
)
first, second = (line["row"] for line in history(author, reader.address))
author("withdraw", first, "--wait").must()
author("correct", second, "Go south", "--wait").must()
if not CONTROL:
    registrar("staff", "revoke", "E1", "--wait").must()
burn(members)
attend(registrar, "all-staff")
for one in author, author, reader, reader:
    one("sync", "--timeout", 10)
shown = [(line["text"], line["doubt"]) for line in history(reader, author.address) if line["text"]]
need(shown or not CONTROL, "no mail came")
verdict(not any("WRONG" in text for text, _ in shown), f"these words stand for the reader: {shown}")
