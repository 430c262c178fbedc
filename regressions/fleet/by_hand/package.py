"""The Debian package that `dist/build` made runs a node under its unit, and its purge keeps the node's folder. Run it as
`thirty_hosts.py`, with the package's path."""

import hosts

import sys
from pathlib import Path
from local_network import NET, verdict

fleet = hosts.boot({"a": "directory directory directory"}, directory=0)
INIT = "runuser -u swarmpost -- swarmpost node init --dir /var/lib/swarmpost/a --role directory --address {}:7400"
cards = ""
for host in fleet:
    host.sh("cat >/root/new.deb && dpkg --install /root/new.deb >&2", Path(sys.argv[1]).read_bytes())
    # A test host does not look in /lib/systemd/system, where this machine has its own units.
    host.sh("ln -s /lib/systemd/system/swarmpost@.service /usr/lib/test-units")
    cards += host.sh("install -d -o swarmpost -m 700 /var/lib/swarmpost/a && " + INIT.format(host.address))
hosts.kit.run("network", "init", "-", stdin=cards).must()
for host in fleet:
    start = "cat >/var/lib/swarmpost/a/network.toml && systemctl enable --now swarmpost@a"
    host.sh(start, (NET / "network.toml").read_bytes())
hosts.expect(len(hosts.listed()) == 3, "the directory did not start")
host, before = fleet[0], fleet[0].processes()
host.sh("dpkg --install /root/new.deb")
hosts.expect(before and host.processes() == before, "an upgrade restarted the node")
host.sh("dpkg --purge swarmpost")
verdict(not host.processes() and bool(host.keys()), "installed, upgraded and purged")
