"""A directory of five outlives two of its three signers, with `accept-loss directory`. Workers, old invites, new nodes and restarted ones
all follow it, under a replaced operator's key too. Promises: O20, S3. Control: only one signer is lost."""

import shutil
import signal

from crew import Person
from fleet import Machine, invite, numbers, op, run, settle
from local_network import CONTROL, NET, each, need, verdict, within

directory = [Machine(f"d{n}", "directory", site=site) for n, site in enumerate("aaabc")]
machines = directory + [Machine(f"r{n}", "relay", site=site) for n, site in enumerate("abc" * 3)]
machines += [Machine(f"s{n}", "storage", site=site) for n, site in enumerate("abc" * 2)]
NET.mkdir()
run("network", "init", *(machine.folder for machine in machines), "--expect-nodes", 6).must()
for machine in machines:
    shutil.copy(NET / "network.toml", machine.folder)
    machine.start()
settle().must()
number = numbers()


def signers():
    return [one for one in directory if "signs maps" in run("node", "show", number[one.name]).must().out]


need(within(60, lambda: len(signers()) == 3), "no node became a reserve")
invite()
sender, newcomer = Person(), Person()
op("network", "replace-key").must()
sender("send", newcomer.address, "before", "--wait").must()
gone = signers()[: 1 if CONTROL else 2]
for machine in gone:
    machine.switch_off(signal.SIGKILL)
    machines.remove(machine)
op("node", "declare-lost", *(number[machine.name] for machine in gone))
if not CONTROL and (code := op("network", "accept-loss", "directory", "--yes", "--timeout", "60s").code):
    verdict(False, f"`accept-loss directory` exits {code}")

each(Machine.stop, machines, 20)
each(Machine.start, machines)
late = Machine("late", "relay", site="a")
codes = [op("network", "admit", late.folder, "--timeout", "60s").code]
late.start()
codes += [
    op("node", "ready", "--host", "late", "--wait", "60s").code,
    op("node", "retire", *(number[machine.name] for machine in gone)).code,
    op("network", "pass", "rotate").code,
    op("network", "new-history", "--yes").code,
    sender("send", newcomer.address, "after", "--wait").code,
]
shown = newcomer.fetch(30)
verdict(
    not any(codes) and shown == ["before", "after"],
    f"the commands exit {codes}, and a worker with an old invite fetches {shown}",
)
