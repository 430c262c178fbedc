"""A healthy network. `declare-lost` names two running directory nodes and a member by mistake, and is refused. It must not say that
too few directory nodes are left, nor tell the storage nodes. Promise: exit 3 means that nothing was done. Control: it names one directory node."""

from fleet import found, numbers, op
from local_network import CONTROL, need, verdict

found()
named = numbers()
said = op("node", "declare-lost", *(named[host] for host in ("d1", "s2" if CONTROL else "d2", "s1")))
need(said.code == 3, "it was not refused")
verdict("have been told" not in said.err, f"it says: {' '.join(said.err.split())}")
