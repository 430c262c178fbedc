"""A laptop gives "Driver" to somebody else, and syncs. The swarm is lost, and the laptop syncs again, which puts the list back.
The phone's next message must not reach the former driver (W24). N2840.

--back: the name went to a stand-in and back before the loss. Both devices sync after it, and only then does the name move.
--control: no loss.
"""

import sys

from burning import burn
from linked_kit import linked, settle
from local_network import CONTROL, Worker, swarm, verdict

BACK = "--back" in sys.argv
members = swarm()
laptop, former, new = Worker(), Worker(), Worker()
laptop("contact", "add", "Driver", former.address).must()
phone = linked(laptop)
settle(laptop, phone)


def give_name(to: Worker) -> None:
    laptop("contact", "remove", "Driver").must()
    laptop("contact", "add", "Driver", to.address).must()
    laptop("sync").must()


for driver in [Worker(), former] if BACK else [new]:
    give_name(driver)
if not CONTROL:
    burn(members)
settle(laptop, *[phone] * BACK)
if BACK:
    give_name(new)
sent = phone("send", "Driver", "route", "--wait")
verdict(not former.fetch(), f"`send` exits {sent.code}, and the former driver has {former.shown}")
