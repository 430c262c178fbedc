"""Of two blocks made in ignorance of each other, the later stands once both devices have synced, whatever their clocks (T6).

The phone, in town, blocks a person by mistake and lifts that. Over a minute later the laptop, in camp and with a clock that
is a day slow, blocks that person. A courier makes one trip for the laptop, and then its link returns.
Control: no trip, with the same slow clock.
"""

import glob
import subprocess
import time

from linked_kit import linked, settle
from local_network import CONTROL, ROOT, Result, Worker, need, spawn, spare_address, up, verdict
from owner import crash

libraries = glob.glob("/usr/lib/*/faketime/libfaketime.so.1")
need(libraries, "libfaketime is not installed")
SLOW = {"LD_PRELOAD": libraries[0], "FAKETIME": "-1d", "DONT_FAKE_MONOTONIC": "1"}
NO_LINK = {"HTTPS_PROXY": f"socks5://{spare_address()}", "NO_PROXY": "", "no_proxy": ""}


def on_laptop(*words: object, env: dict[str, str] = None) -> Result:
    if env is None:
        env = {}
    child = spawn(
        "--home", laptop.home, "--json", *words, env=SLOW | env, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    out, err = child.communicate()
    crash(laptop.home)
    return Result(child.returncode, out, err).must()


up()
phone, pest, driver = Worker(), Worker(), Worker()
phone("contact", "add", "Pest", pest.address).must()
laptop = linked(phone)
settle(phone, laptop)
crash(laptop.home)
phone("contact", "block", "Pest").must()
phone("contact", "unblock", "Pest").must()
phone("sync").must()
# Longer than the minute within which two decisions may change places.
time.sleep(70)
on_laptop("contact", "block", "Pest", env=NO_LINK)
if not CONTROL:
    on_laptop("courier", "pack", ROOT / "1", env=NO_LINK)
    driver("courier", "carry", ROOT / "1", "--out", ROOT / "in").must()
    on_laptop("courier", "open", ROOT / "in" / "1", env=NO_LINK)
for _ in range(2):
    on_laptop("sync")
    phone("sync").must()
need(pest.send(phone.address, "unwanted"), "the text was not saved")
shown = ["unwanted" in on_laptop("fetch").out, "unwanted" in phone.fetch()]
verdict(
    not any(shown),
    f"after the later block, the blocked person's text was shown on the laptop and on the phone: {shown}",
)
