"""On 0.6.0 a laptop gives "Driver" to somebody else, while a phone has mail and a change waiting under that name and another.
After the upgrade the former driver gets only what was sent to his address, and no other mail is lost.

--unheard: the phone has never heard of the laptop, and writes only after the upgrade.
--control: the name does not move.
"""

import sys

from linked_kit import linked, settle
from local_network import CONTROL, Worker, verdict
from releases import up_old, upgrade

UNHEARD = "--unheard" in sys.argv


def write() -> None:
    phone("send", "Driver", "route", "--timeout", 0).must()
    phone("send", "Cook", "menu", "--timeout", 0).must()
    phone("group", "add", "team", "Driver", "--timeout", 0).must()


up_old()
phone, former, driver, cook = Worker(), Worker(), Worker(), Worker()
phone("contact", "add", "Driver", former.address).must()
phone("contact", "add", "Cook", cook.address).must()
phone("group", "create", "team", "--wait").must()
phone("sync").must()
laptop = phone.restored() if UNHEARD else linked(phone)
settle(laptop, *[phone] * (not UNHEARD))
if not CONTROL:
    laptop("contact", "remove", "Driver").must()
    laptop("contact", "add", "Driver", driver.address).must()
settle(laptop)
phone("send", former.address, "by address", "--timeout", 0).must()
if not UNHEARD:
    write()
upgrade()
if UNHEARD:
    write()
code = phone("sync").code
phone("send", "Driver", "later", "--wait").must()
former("sync")
got = [former.fetch(), driver.fetch(), cook.fetch(), len(former("group", "list").must().lines("group"))]
if CONTROL:
    wanted = [["by address", "route", "later"], [], ["menu"], 1]
else:
    wanted = [["by address"], ["later"], ["menu"], 0]
verdict(got == wanted and (code == 0) == CONTROL, f"`sync` exits {code}; the three have {got[:3]}, and {got[3]} groups")
