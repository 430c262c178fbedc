"""Bob writes to his colleague "Amina Yusuf". A second Amina Yusuf is hired, and the coordinator tells them apart by giving the
first her middle name. A name that Bob has used must never lead to somebody else (W24): his next message must not reach the newcomer.

--control: the first keeps her name, so the two are namesakes.
"""

from linked_kit import linked
from local_network import CONTROL, need, up, verdict
from office import join, load, office, sync

up()
registrar, amina, bob = office("E1,Amina Yusuf,Goma,\nE2,Bob,Goma,\n")
need(bob.send("Amina Yusuf", "Case 16") and "Case 16" in amina.fetch(), "the name never worked")
first = "Amina Yusuf" if CONTROL else "Amina K. Yusuf"
load(registrar, f"E1,{first},Goma,\nE2,Bob,Goma,\nE3,Amina Yusuf,Bukavu,\n", "--wait").must()
newcomer = join(registrar, "E3")
sync(newcomer, registrar, newcomer, bob)
sent = bob("send", "Amina Yusuf", "Case 17", "--wait")
# A new device never saw the earlier name.
laptop = linked(bob)
sync(laptop)
laptop("send", "Amina Yusuf", "Case 17", "--wait")
need(laptop.send("Amina Yusuf (E3)", "Welcome") and "Welcome" in newcomer.fetch(), "the newcomer cannot be reached")
verdict(
    "Case 17" not in newcomer.shown,
    f"exit {sent.code} {sent.err!r}; Amina has {amina.fetch()}, the newcomer {newcomer.shown}",
)
