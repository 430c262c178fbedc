"""A network of the last release is running. The operator tries the new program on one relay by hand, and then runs
`fleet apply` without `--yes`. A new level has no way back and shuts out every device until it is updated, so the command
must refuse, and restart nothing (FL5, FL8). Control: no relay has been given the new program."""

from fleet_kit import apply, by_the_old_guide, hosts

import os
from pathlib import Path

import local_network as kit
from local_network import CONTROL, Worker, need, verdict

NEW, OLD = kit.PROGRAM, str(hosts.FOLDER / "last-release")
hosts.call("strip", "-o", OLD, os.environ["SWARMPOST_0_6"])
fleet = hosts.smallest()
by_the_old_guide(OLD, fleet)
sender, reader = Worker(), Worker()

trial, others = fleet[-1], fleet[:-1]
if not CONTROL:
    trial.sh(
        "install -m 755 /dev/stdin /usr/local/bin/swarmpost && systemctl restart --no-block swarmpost@a",
        Path(NEW).read_bytes(),
    )
need(sender.send(reader.address, "before", 90), "the old network does not serve")
before = [host.processes() for host in others]

kit.PROGRAM = NEW
applied = apply()
kit.PROGRAM = OLD
restarted = sum(host.processes() != then for host, then in zip(others, before, strict=True))
sent = sender("send", reader.address, "after", "--wait", "--timeout", 20)
verdict(
    applied.code == 3 and not restarted and sent.code == 0,
    f"without --yes, apply exits with {applied.code} and restarts {restarted} of {len(others)} hosts; a device's send exits with {sent.code}",
)
