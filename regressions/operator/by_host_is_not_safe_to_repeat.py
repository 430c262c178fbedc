#!/usr/bin/env python3
"""`node evict --host` and `node retire --host` are safe to repeat. Promises: O1, W1.
Control: the nodes are named by number."""

from fleet import found, numbers, op
from local_network import CONTROL, verdict

found(relays=9)
known, codes = numbers(), []
for words, host in (("evict", "--yes"), "r1"), (("retire",), "r2"):
    which = (known[host],) if CONTROL else ("--host", host)
    op("node", *words, *which).must()
    codes.append(op("node", *words, *which).code)
verdict(not any(codes), f"run again, evict and retire exit with {codes}")
