"""The name of a host that has left, or its IP address, which is the default name, can be used in another site by following the
refusal's advice. Promises: S2, O18; docs/operator/sites.md (`set-site` corrects a site). Control: the old node is only lost, not retired."""

import signal

from fleet import Machine, found, op, run
from local_network import CONTROL, verdict

*_, storage = found(storage=6, relays=9, sites=("a", "b", "c"))
burnt = storage[-1]
burnt.switch_off(signal.SIGKILL)
op("node", "declare-lost", "--host", burnt.name).must()
if not CONTROL:
    op("node", "retire", "--host", burnt.name).must()
again = Machine("again", "storage", host=burnt.name, site="d")
first = op("network", "admit", again.folder)
moved = first.code and op("node", "set-site", "d", "--host", burnt.name)
second = op("network", "admit", again.folder)
sites = [
    line["site"] for line in run("node", "list", "--json").must().lines("node") if line["address"] == again.address
]
verdict(
    sites == ["d"],
    f"the new node is in {sites}; `admit` exits {first.code}, `set-site` {moved and (moved.code, moved.err.strip())}, "
    f"and `admit` again {second.code}",
)
