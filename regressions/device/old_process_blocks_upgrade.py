"""The program is upgraded while 0.6.0's `fetch --follow` still runs on the home. The new commands must then either work, or
refuse (exit 1) and say why; and the old follower must go on printing, or end. Promise: R2, W3, L1. Control: the follower is stopped first."""

import subprocess

from device_kit import objects
from local_network import CONTROL, NET, ROOT, Worker, _children, need, run, verdict, within
from releases import OLD, up_old, upgrade

up_old()
other, home, log = Worker(), ROOT / "home", ROOT / "follower.log"
made = subprocess.run(
    [OLD, "--home", home, "--json", "init", "--invite", NET / "invite"], capture_output=True, text=True
)
address = objects(made.stdout)[0]["address"]
follower = subprocess.Popen(
    [OLD, "--home", home, "--json", "fetch", "--follow"], stdout=log.open("w"), stderr=subprocess.STDOUT, text=True
)
_children.append(follower)


def printed():
    return [line.get("text") for line in objects(log.read_text())]


need(other.send(address, "before") and within(10, lambda: "before" in printed()), "0.6.0 got no mail")
upgrade()
if CONTROL:
    follower.terminate(), follower.wait()
status = run("--home", home, "--json", "status")
need(other.send(address, "after"), "a send was not saved")
is_deaf = not within(30, lambda: follower.poll() is not None or "after" in printed())
sent = run("--home", home, "--json", "send", other.address, "reply", "--wait", "--timeout", 30)
verdict(
    sent.code in (0, 1) and not is_deaf,
    f"the new `status` exited with {status.code}, and `send --wait` with {sent.code} on a sound network; "
    f"the old follower {'runs on, and printed neither the mail nor an error in 30 s' if is_deaf else 'has ended or is up to date'}",
)
