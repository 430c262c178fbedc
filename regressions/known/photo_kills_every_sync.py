"""A picture that the device has too little memory to scale may end `ui` once. It must not end every later `sync` and
`ui` too. Promises: U6, W15, F6. The device has 300 MiB for the program. Control: a small picture."""

import resource
import subprocess
import time

from local_network import CONTROL, PROGRAM, ROOT, Worker, up, verdict
from page_kit import end, key_of, post, tool
from rig import Page, say

LIMIT = 300 << 20
up()
me, amina = Worker(), Worker()
me("contact", "add", "Amina", amina.address).must()
tool(
    "ffmpeg",
    "-v",
    "error",
    "-f",
    "lavfi",
    "-i",
    "testsrc2=s=" + ("640x480" if CONTROL else "12000x9000"),
    "-frames:v",
    1,
    "108mp.jpg",
)
key = key_of(me)


def limited() -> Page:
    page = Page(me)
    resource.prlimit(page.process.pid, resource.RLIMIT_DATA, (LIMIT, LIMIT))
    resource.prlimit(page.process.pid, resource.RLIMIT_CORE, (0, 0))
    return page


page = limited()
post(page, key, "The camp", ROOT / "108mp.jpg", photo=True)
time.sleep(8)
say("ui:", page.process.poll())
end(page)
me("send", "Amina", "Help", "--timeout", 0).must()
sync = ["prlimit", f"--data={LIMIT}", "--core=0", PROGRAM, "--home", me.home, "sync"]
codes = [subprocess.run(sync, capture_output=True).returncode for _ in range(3)]
verdict(codes[-1] in (0, 3), f"three syncs end with {codes}; Amina has {amina.fetch()}")
