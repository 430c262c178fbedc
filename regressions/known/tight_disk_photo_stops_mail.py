"""A photo on the page, on a disk with room for little more than its original, is sent or refused. It must not stop
other mail. Promises: U5, U6, W33. Control: the disk has room."""

import os
import subprocess

import own_mounts  # noqa: F401
from local_network import CONTROL, ROOT, Worker, need, up, verdict, within
from page_kit import end, key_of, post, tool
from rig import Page, at, say

up()
me, amina = Worker(), Worker()
me("contact", "add", "Amina", amina.address).must()
tool("ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc2=s=4000x3000,noise=alls=30", "-frames:v", 1, "scan.png")
size = (ROOT / "scan.png").stat().st_size
room = int(size * (10 if CONTROL else float(os.environ.get("TIMES", 1.6))))
disk = ROOT / "disk"
disk.mkdir()
need(
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={room},mode=700", "disk", disk]).returncode == 0,
    "no small disk",
)
tool("cp", "-a", me.home, disk)
me.home = disk / "home"
say(f"a picture of {size >> 20} MiB, and {room >> 20} MiB free")
page, key = Page(me), key_of(me)
post(page, key, "The list", ROOT / "scan.png", photo=True, may_be_refused=True)
took = page.write(key, "Bring water")
within(
    40,
    lambda: not [one for one in (page.ask("state") or {}).get("unqueued", [{"problem": None}]) if not one["problem"]],
)
waiting = [(one["text"], one["problem"]) for one in (page.ask("state") or {}).get("unqueued", [])]
say("waiting:", waiting, {path.name: path.stat().st_size >> 10 for path in me.home.glob("mail.db*")})
end(page)
need(amina.send(me.address, "Are you there?"), "a send was not saved")
codes = [at(me, *words).code for words in (["sync"], ["send", "Amina", "Help", "--wait", "--timeout", 10], ["fetch"])]
at(me, "doctor"), at(me, "outbox")
stuck = [text for text, problem in waiting if not problem]
verdict(
    not stuck and codes[1:] == [0, 0] and codes[0] in (0, 3),
    f"still 'Preparing' after 40 s: {stuck}; sync, send and fetch exit {codes}",
)
