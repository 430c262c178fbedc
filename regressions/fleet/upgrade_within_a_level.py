"""Another build is installed under mail, a site at a time and through a kill. A build whose nodes do not start costs one
host, however often it is applied, and no host is restarted while the status is Degraded."""

import hosts
from hosts import FOLDER, expect

import json
import os
from subprocess import DEVNULL, PIPE
import local_network as kit
from flowing import Flow
from local_network import verdict

fleet = hosts.smallest()
hosts.write(fleet)
hosts.apply()
flow = Flow()
first = [host.processes() for host in fleet]


def restarted(since: list[dict[str, str]]) -> list[str]:
    return [host.name for host, then in zip(fleet, since, strict=True) if host.processes() != then]


broken = FOLDER / "broken"
level, version = kit.run("level").must().out.strip(), kit.run("--version").must().out.strip()
broken.write_text(
    f"#!/bin/sh\ncase $1 in level) echo {level};; --version) echo {version};; *) echo no good; exit 2;; esac"
)
hosts.write(fleet, f'program = "{broken}"\n')
for _ in range(2):
    stopped = hosts.fleet("apply")
    expect(stopped.code == 1 and "a-storage-1 (line 4): swarmpost@" in stopped.err, stopped.err[-600:])
    expect(restarted(first) == ["a-storage-1"], f"the broken build reached {restarted(first)}")

build = hosts.another_build("next")
hosts.write(fleet, f'program = "{build}"\n')
held = hosts.fleet("apply", "--skip", fleet[0].name, "--wait", "1s")
expect(held.code == 6 and restarted(first) == ["a-storage-1"], f"{restarted(first)} restarted: {held.err[-600:]}")

# A node's start waits at a gate on these two hosts, so that each fault comes at a known point of the upgrade.
GATE = b"[Service]\nExecStartPre=sh -c 'until test -e /run/go; do sleep 0.1; done'\n"
second, next_site, last = fleet[1], fleet[4], fleet[8]
for host in second, next_site:
    host.sh("cd /etc/systemd/system && mkdir swarmpost@.service.d && cat >swarmpost@.service.d/gate.conf", GATE)

apply = kit.spawn("fleet", "apply", hosts.INVENTORY, "--json", "--timeout", "2m", stdout=DEVNULL, stderr=PIPE)
notes = map(json.loads, apply.stderr)
steps = [next(note for note in notes if note["message"].startswith("Restarting"))]
last.cut_power()
second.sh("touch /run/go")
stop = next(note["message"] for note in notes if note["type"] == "step" or "is Degraded" in note["message"])
expect(restarted(first) == [fleet[0].name, second.name, last.name] and "is Degraded" in stop, stop)
apply.kill()
last.boot()

kit.need(hosts.apply_until(lambda: next_site.name in restarted(first)), "apply ended before its kill")
next_site.sh("touch /run/go")
steps += map(json.loads, hosts.apply().err.splitlines())
turns = [{name[0] for name in step["hosts"]} for step in steps if step["message"].startswith("Restarting")]
order = [min(sites) for sites in turns]
expect(all(len(sites) == 1 for sites in turns) and order == sorted(order) and "c" in order, turns)
for host in fleet:
    sizes = [os.stat(f"/proc/{pid.strip()}/exe").st_size for pid in host.processes().values()]
    expect(sizes and set(sizes) == {os.stat(build).st_size}, f"{host.name} runs the old build")
verdict(True, f"{len(turns)} turns; {flow.end()}")
