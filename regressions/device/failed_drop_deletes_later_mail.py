"""A laptop follows its mail, and loses its link. There the owner sets a timer for somebody, and runs `drop`, which gives up.
Only then is a text written and saved. When the link returns, that text must stay in the swarm for the owner's phone (B1, C3, W14).

--control: no `drop`. --plain: no timer.
"""

import subprocess
import sys
import time

from linked_kit import linked, settle
from local_network import CONTROL, ROOT, Worker, need, spawn, up, verdict, within
from slow_link import CuttableLink

up()
laptop, sender, other, link = Worker(), Worker(), Worker(), CuttableLink()
phone = linked(laptop)
need(sender.send(laptop.address, "before") and laptop.fetch() and phone.fetch(), "mail does not flow")
settle(laptop, phone)
time.sleep(5)
shown = ROOT / "shown"
spawn("--home", laptop.home, "fetch", "--follow", env=link.env, stdout=shown.open("w"), stderr=subprocess.DEVNULL)
sender.send(laptop.address, "pushed")
need(within(20, lambda: "pushed" in shown.read_text()) and "pushed" in phone.fetch(), "the laptop does not follow")
link.cut()


def there(*words):
    return spawn("--home", laptop.home, *words, env=link.env, stdout=sys.stderr).wait()


if "--plain" not in sys.argv:
    there("timer", other.address, "1h")
code = None if CONTROL else there("drop", "--timeout", 3)
need(code != 0, "the drop went through")
time.sleep(5)
need(sender.send(laptop.address, "later"), "the text was not saved")
link.is_up = True
need(within(30, lambda: "later" in shown.read_text()), "the laptop did not come back")
time.sleep(15)
got = phone("fetch")
verdict(
    '"later"' in got.out,
    f"`drop` exited {code}; the phone gets {[one['text'] for one in got.lines('message')]} {got.err.strip()}",
)
