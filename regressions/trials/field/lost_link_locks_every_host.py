"""The operator's machine moves to another network while `fleet apply` is sending the program, so the hosts hear no end
of those logins. The command fails. Run again, it must go on from where it stopped, as the operator's guide says.
Control: the link fails in the same way, but the machine keeps its address, and its last packets reach the hosts."""

from fleet_kit import hosts

import re
import subprocess
import time

import local_network as kit
from local_network import CONTROL, need, verdict, within

PATIENCE = 100

fleet = hosts.smallest()
hosts.write(fleet)
hosts.call(*"tc qdisc add dev lan root tbf rate 40mbit burst 256k latency 100ms".split())
first = kit.spawn(
    "fleet", "apply", hosts.INVENTORY, "--timeout", "4s", stdout=subprocess.DEVNULL, stderr=subprocess.PIPE
)


def is_receiving(host: hosts.Host) -> bool:
    return any(part.stat().st_size > 100_000 for part in host.files.glob("usr/local/bin/.swarmpost-*"))


need(within(90, lambda: all(map(is_receiving, fleet))), "the upload did not begin everywhere")
hosts.call(*"tc qdisc replace dev lan root tbf rate 8bit burst 1 limit 1".split())
said = first.communicate()[1]
need(first.returncode != 0, "the first run did not fail")
if not CONTROL:
    for step in "address delete 10.0.0.1/16 dev lan", "address add 10.0.0.2/16 dev lan":
        hosts.call("ip", *step.split())
hosts.call(*"tc qdisc delete dev lan root".split())
need(within(30, lambda: all(host.ssh("true").returncode == 0 for host in fleet)), "the hosts take no login")

began = time.monotonic()
log = kit.ROOT / "again"
with open(log, "w") as out:
    again = kit.spawn("fleet", "apply", hosts.INVENTORY, stdout=out, stderr=out)
if within(PATIENCE, lambda: again.poll() is not None or any(host.keys() for host in fleet)):
    code = again.wait()
    verdict(code == 0, f"the second run exited with {code} after {time.monotonic() - began:.0f} s")
timers = re.findall(r"10\.0\.0\.1:\d+\s+timer:\((\w+,\w+)", fleet[0].sh("ss -tno"))
waiting = set(re.findall(r"Still waiting for (\S+) \(survey\)", log.read_text()))
verdict(
    False,
    f"after {PATIENCE} s the second run has done nothing, and waits for {len(waiting)} of {len(fleet)} hosts, "
    f"which all take a login. The old login's timer on one: {timers}",
)
