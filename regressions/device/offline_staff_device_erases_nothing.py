"""An enrolled worker loses the network, and tries one fetch. Mail whose timer then runs out must still go (T1).

--control: no fetch is tried.
"""

import time

from linked_kit import history
from local_network import CONTROL, NET, need, run, up, verdict
from office import office

up()
registrar, ann, bob = office("1,Ann,Goma,Convoy\n2,Bob,Goma,Convoy\n")
ann("timer", "Bob", "12s").must()
registrar("timer", "Convoy", "12s").must()
need(ann.send("Bob", "timer is on") and registrar.send("Convoy", "timer is on"), "not saved")
ann.fetch(), bob.fetch()
need(bob.send("Ann", "his source's name") and ann.send("Convoy", "the route"), "not saved")
need("the route" in bob.fetch(), "the post did not come")
run("local", "down", "--dir", NET).must()
if not CONTROL:
    need(bob("fetch", "--timeout", 1).code == 5, "the network is up")
time.sleep(30)
left = [(line["text"], line["disappears_after"]) for who in ("Ann", "Convoy") for line in history(bob, who)]
verdict(not left, f"30 s later Bob's device shows {left}")
