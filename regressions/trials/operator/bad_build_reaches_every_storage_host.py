"""One `fleet apply` installs a build whose nodes do not start, and raises `nodes` on the storage hosts. A bad build must cost
one host (FL7). So the other hosts' nodes must come back when they are restarted, one at a time and with the leave of
`ok-to-stop`. Control: `nodes` is not raised."""

from fleet_kit import apply, create, hosts

import local_network as kit
from local_network import CONTROL, need, verdict

fleet = hosts.smallest()
create(fleet)
stores = [host for host in fleet if host.duty == "storage"]
sizes = [host.program() for host in fleet]

broken = hosts.FOLDER / "broken"
# It does all that the good one does, but for running a node.
broken.write_text('#!/bin/sh\n[ "$1 $2" != "node run" ] || { echo no good; exit 2; }\nexec /usr/local/bin/good "$@"\n')
kit.each(lambda host: host.sh("ln /usr/local/bin/swarmpost /usr/local/bin/good"), fleet)
for host in stores * (not CONTROL):
    host.more += ", nodes = 2"
hosts.write(fleet, f'program = "{broken}"\n')
need(apply("--wait", "60s").code != 0, "the bad build was not noticed")

reached = [host.name for host, size in zip(fleet, sizes, strict=True) if host.program() != size]
other = stores[-1]
kit.run("node", "ok-to-stop", "--host", other.name, "--wait", "60s").must()
is_back = other.ssh("systemctl restart swarmpost@storage-1").returncode == 0
verdict(
    len(reached) <= 1 and is_back,
    f"the bad build is installed on {reached}; a node on {other.name} restarts: {is_back}",
)
