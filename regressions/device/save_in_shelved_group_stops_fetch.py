#!/usr/bin/env python3
"""Asking for a file of a stranger's group that waits for `group join` does not make every later `fetch` and `sync` fail.
Promise: W1, W15, F10. Control: the file is not asked for."""

import os

from crowd import addresses
from local_network import CONTROL, ROOT, Worker, need, up, verdict

up()
office, worker, leaver = Worker(), Worker(), Worker()
worker("low-data", "on").must()
office("group", "create", "All staff", worker.address, leaver.address, "--wait").must()
(ROOT / "map.bin").write_bytes(os.urandom(100_000))
office("send", "All staff", "the map", "--file", ROOT / "map.bin", "--wait").must()
row = worker("fetch").must().lines("preview")[0]["row"]
office("group", "add", "All staff", *addresses(500), "--wait", "--timeout", 120).must()
office("group", "remove", "All staff", leaver.address, "--wait").must()
worker("fetch").must()
state = worker("group", "list").must().lines("group")[0]["group"]["state"]
need(state == "invited", f"the group is {state}")
saved = None if CONTROL else worker("save", row).code
fetched, synced = worker("fetch"), worker("sync")
print(synced.err, end="")
verdict(
    fetched.code == synced.code == 0, f"`save` exits {saved}, and then `fetch` {fetched.code} and `sync` {synced.code}"
)
