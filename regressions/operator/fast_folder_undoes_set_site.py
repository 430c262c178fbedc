"""One operator's machine is ten minutes fast, and puts a host in a site. The directory is restored from before that, and keeps the site
from the fleet's map. A second operator corrects it. The first folder's next command must not undo that (O34). It needs libfaketime.

--control: both clocks are right.
"""

import shutil

from fleet import Machine, found, op, settle, spawn
from local_network import CONTROL, NET, ROOT, each, need, verdict, within
from wrong_clock import wrong_clock

directory, _, _ = found()
first = {"SWARMPOST_OPERATOR": str(shutil.copytree(NET, ROOT / "first"))}
if not CONTROL:
    first |= wrong_clock("+10m")
each(Machine.stop, directory)
each(lambda one: one.back_up(keys=True), directory)
each(Machine.start, directory)
settle().must()
need(spawn(directory[0].program, "node", "set-site", "wrong", "--host", "s1", env=first).wait() == 0, "no site was set")
spawn(directory[0].program, "network", "status", "--wait", "20s", env=first).wait()
each(Machine.restore_image, directory)
each(Machine.start, directory)
need(within(60, lambda: "wrong" in op("network", "sites").out), "the restored directory lacks the site")
settle()
op("node", "set-site", "corrected", "--host", "s1").must()
need(spawn(directory[0].program, "network", "set", "--replace-after", "20m", env=first).wait() == 0, "nothing was set")
sites = op("network", "sites").out
verdict("corrected" in sites and "wrong" not in sites, f"the sites are: {sites.strip()}")
