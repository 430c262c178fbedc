"""A worker's phone and laptop are in step. A third device, still on 0.5.0, is restored, gives "Driver" to somebody else and syncs.
No other device has synced since. The phone's next message must not reach the former driver. N2782.

--control: the third device runs this release.
"""

import os
import subprocess

from linked_kit import blank, linked, phrase, settle
from local_network import CONTROL, NET, PROGRAM, Worker, need, up, verdict, within

up()
laptop, former, new = Worker(), Worker(), Worker()
laptop("contact", "add", "Driver", former.address).must()
phone = linked(laptop)
settle(laptop, phone)
home, words = blank(laptop).home, phrase(laptop)


def third(*command: str) -> None:
    program = PROGRAM if CONTROL else os.environ["SWARMPOST_0_5"]
    done = subprocess.run([program, "--home", home, *command], input=words, text=True, capture_output=True)
    need(done.returncode == 0, done.stderr)


third("restore", "--invite", str(NET / "invite"))
third("sync")
third("contact", "remove", "Driver")
third("contact", "add", "Driver", new.address)
third("sync")
sent = phone("send", "Driver", "route", "--wait")
verdict(not within(10, former.fetch), f"`send` exits {sent.code}, and the former driver has {former.shown}")
