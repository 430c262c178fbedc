"""A `drop` that has given up must take no mail that is written later. A laptop follows, loses its link, and `drop`
exits with 5. The network is then restored, so that new mail takes lower numbers. It must stay for the phone.

The control has no `drop`.
"""

import subprocess
import time

from linked_kit import linked, settle
from local_network import CONTROL, ROOT, Worker, need, spawn, up, verdict, within
from restores import back_up, restore
from slow_link import CuttableLink

up()
laptop, sender, other, link = Worker(), Worker(), Worker(), CuttableLink()
phone = linked(laptop)
settle(laptop, phone)
back_up()
for number in range(8):
    need(other.send(laptop.address, f"before {number}"), "not saved")
settle(laptop, phone)
phone.fetch()
time.sleep(5)
shown = ROOT / "shown"
spawn("--home", laptop.home, "fetch", "--follow", env=link.env, stdout=shown.open("w"), stderr=subprocess.DEVNULL)
other.send(laptop.address, "pushed")
need(within(20, lambda: "pushed" in shown.read_text()), "the laptop does not follow")
link.cut()


def there(*words: object) -> int:
    return spawn(
        "--home", laptop.home, *words, env=link.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    ).wait()


# The drop waits for the list to have this, so the fetch is the first to find the loss.
there("timer", other.address, "1h")
code = None if CONTROL else there("drop", "--timeout", 3)
need(code != 0, "the drop went through")
restore()
need(sender.send(laptop.address, "later", 60), "the text was not saved")
link.is_up = True
need(within(60, lambda: "later" in shown.read_text()), "the laptop did not come back")
time.sleep(20)
got = phone("fetch")
texts = [one["text"] for one in got.lines("message")]
verdict("later" in texts, f"`drop` exited {code}; the phone gets {texts} {got.err.strip()}")
