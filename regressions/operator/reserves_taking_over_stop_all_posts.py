"""Two of three signers die, and `accept-loss directory` ("No mail is at stake") seats the reserves. No storage node has even
restarted. So posts must go on, and no reader be told of a loss (C26, W30, G22).

--control: the directory is left without a leader. --two: two swarms, so that groups have mirrors.
"""

import shutil
import signal
import sys
import time

from fleet import Machine, invite, numbers, op, run, settle
from local_network import CONTROL, NET, Worker, group, need, verdict, within

STORAGE = 12 if "--two" in sys.argv else 6
directory = [Machine(f"d{n}", "directory", site=site) for n, site in enumerate("aaabc")]
machines = directory + [Machine(f"r{n}", "relay", site=site) for n, site in enumerate("abc" * 3)]
machines += [Machine(f"s{n}", "storage", site="abc"[n % 3]) for n in range(STORAGE)]
NET.mkdir()
run("network", "init", *(one.folder for one in machines), "--expect-nodes", STORAGE).must()
for one in machines:
    shutil.copy(NET / "network.toml", one.folder)
    one.start()
settle().must()
number = numbers()


def signers():
    return [one for one in directory if "signs maps" in run("node", "show", number[one.name]).must().out]


need(within(60, lambda: len(signers()) == 3), "no node became a reserve")
invite()
admin, member, owner = Worker(), Worker(), Worker()
group("team", admin, [member])
thief = owner.restored()
need(admin.send(owner.address, "before") and thief.fetch() and owner.fetch(), "mail does not flow")
owner("sign-out").must()
gone = signers()[:2]
for one in gone:
    one.switch_off(signal.SIGKILL)
op("node", "declare-lost", *(number[one.name] for one in gone))
if not CONTROL:
    op("network", "accept-loss", "directory", "--yes", "--timeout", "60s").must()
time.sleep(15)
post = member("send", "team", "help", "--urgent", "--wait", "--timeout", 30)
need(admin.send(owner.address, "secret") and "secret" not in thief.fetch(), "the sign-out was undone")
told = '"loss"' in owner("fetch").err
verdict(
    not post.code and not told,
    f"a reader is told of a loss: {told}; an urgent post exits {post.code} {post.err.strip()}",
)
