"""A worker has a phone, and a laptop restored from the phrase, and enrols on the phone with `rejoin`. A colleague in their contacts is then revoked.
That one's later mail "bears no name and cannot be urgent" (docs/coordinator/staff.md), on the laptop too.

--control: the laptop is restored after the enrolment.
"""

from linked_kit import settle
from local_network import CONTROL, Worker, need, up, verdict
from office import join, load, sync

up()
registrar, phone = Worker(), Worker()
load(registrar, "E1,Ann,Goma,Water\nE2,Bob,Goma,Water\n").must()
bob = join(registrar, "E2")
phone("contact", "add", "Bobby", bob.address).must()
laptop = None if CONTROL else phone.restored()
settle(phone, laptop or phone)
phone("rejoin", "--invite", registrar.home.parent / "invites" / "E1").must()
sync(phone, bob, registrar, phone, bob, registrar)
laptop = laptop or phone.restored()
settle(phone, laptop)
registrar("staff", "revoke", "E2", "--wait").must()
settle(laptop)
bob("send", phone.address, "Come to the bridge", "--urgent", "--wait").must()
got = laptop("fetch").must().lines("message")
need(len(got) == 1, "the laptop lacks the message")
shown = {key: got[0][key] for key in ("from_name", "doubt", "urgent")}
state = laptop("status").must().lines("status")[0]["enrolment"]["state"]
colleagues = len(laptop("staff", "list").lines("colleague"))
verdict(
    shown == {"from_name": None, "doubt": "revoked", "urgent": False},
    f"the laptop shows the thief's message with {shown}; its enrolment is {state}, with {colleagues} colleagues",
)
