"""Mail moves on round trips of up to 25 s (L14), and a proxy is never gone round (L8). A follower is behind a proxy at its own
end of a link whose round trip is 14 s, as with a satellite terminal. It must have its mail in 200 s.

--control: the round trip is 9 s.
"""

import subprocess
import time

from local_network import CONTROL, ROOT, Worker, need, spawn, up, verdict, within
from owner import crash
from slow_link import SlowLink

up()
reader, sender, link = Worker(), Worker(), SlowLink(4.5 if CONTROL else 7)
reader("sync").must()
time.sleep(7)
crash(reader.home)
need(sender.send(reader.address, "first"), "not saved")
shown, began = ROOT / "shown", time.monotonic()
spawn("--home", reader.home, "fetch", "--follow", env=link.env, stdout=shown.open("w"), stderr=subprocess.STDOUT)
came = within(200, lambda: "first" in shown.read_text())
verdict(came, f"it {'came' if came else 'had not come'} after {time.monotonic() - began:.0f} s")
