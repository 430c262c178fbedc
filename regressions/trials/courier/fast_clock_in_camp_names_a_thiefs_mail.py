"""Once word of a sign-out has come by courier, none of that person's new mail bears their name until their lock is read (V6, CO13).

The reader's clock is a day fast. After its last link, a contact signs a stolen phone out, and the thief writes to the reader.
One trip brings both the word of the sign-out and the thief's text. Control: the reader's clock is right.
"""

import glob
import subprocess

from linked_kit import linked, settle
from local_network import CONTROL, ROOT, Result, Worker, need, spawn, up, verdict
from owner import crash

libraries = glob.glob("/usr/lib/*/faketime/libfaketime.so.1")
need(libraries, "libfaketime is not installed")
CLOCK = {} if CONTROL else {"LD_PRELOAD": libraries[0], "FAKETIME": "+1d", "DONT_FAKE_MONOTONIC": "1"}


def in_camp(*words: object) -> Result:
    child = spawn("--home", reader.home, "--json", *words, env=CLOCK, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    out, err = child.communicate()
    crash(reader.home)
    return Result(child.returncode, out, err).must()


up()
boss, reader, driver = Worker(), Worker(), Worker()
boss("contact", "add", "Reader", reader.address).must()
reader("contact", "add", "Boss", boss.address).must()
stolen = linked(boss)
settle(boss, stolen)
crash(reader.home)
in_camp("sync")

boss("sign-out").must()
boss("sync").must()
need(stolen.send(reader.address, "Come to the bridge tonight"), "the thief's text was not saved")

in_camp("courier", "pack", ROOT / "1")
driver("courier", "carry", ROOT / "1", "--out", ROOT / "in").must()
lines = in_camp("courier", "open", ROOT / "in" / "1").lines("message")
need(len(lines) == 1, f"the trip brought {len(lines)} messages")
verdict(
    lines[0]["doubt"] is not None,
    f"the thief's text is from {lines[0]['from_name']!r}, with the doubt {lines[0]['doubt']!r}",
)
