"""The page of `network monitor` shows sites and swarms in a browser, and follows a site's failure by itself."""

import signal
import subprocess

from browser import Browser, Tab
from fleet import found, spawn
from local_network import PROGRAM, verdict

machines = sum(found(storage=12, relays=9, sites=("north", "south", "west")), [])
monitor = spawn(PROGRAM, "network", "monitor", "--listen", "127.0.0.1:0", stdout=subprocess.PIPE)
tab = Tab(Browser(), monitor.stdout.readline().split()[-1])
steps = {"is healthy": tab.shows("Healthy", 20) and tab.words().count("stop nothing") == 3}
steps["has two sound swarms"] = tab.value("document.querySelectorAll('#swarms .healthy').length") == 2
for machine in machines:
    if machine.site == "south":
        machine.switch_off(signal.SIGKILL)
steps["shows the site down"] = tab.shows("south\t0 of 8", 60) and tab.shows("Degraded", 10)
steps["names the nodes"] = "start it, or declare it lost" in tab.words()
steps["has no member to spare"] = tab.shows("no member to spare: swarm1, swarm2", 30)
for machine in machines:
    machine.switch_off(signal.SIGKILL)
steps["says that it is blind"] = tab.shows("No answer from the directory", 12)
verdict(all(steps.values()), str(steps))
