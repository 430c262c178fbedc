"""One `sync` gets a file out over a sound but thin link: 9.6 kbit/s up, with no loss and no cut, behind a modem that
queues less than one packet. Promises: W14, L6. Control: the modem queues four seconds' worth."""

from own_wire import UP, Wire

import os
import subprocess
import time

from local_network import CONTROL, ROOT, Worker, spawn, up, verdict

up()
worker, friend, wire = Worker(), Worker(), Wire(1.5, 1200, 2400)
wire.queue = 4 if CONTROL else 0.5
worker("sync").must()
(ROOT / "photo").write_bytes(os.urandom(65_000))
worker("send", friend.address, "--file", ROOT / "photo", "--timeout", 0).must()
began = time.monotonic()
with wire.inside():
    sync = spawn("--home", worker.home, "sync", stdout=subprocess.DEVNULL)
code, took = sync.wait(), time.monotonic() - began
done = worker("history", friend.address).must().lines("message")[0]["file"]["done_bytes"]
verdict(code == 0, f"`sync` exits {code} after {took:.0f} s; {done} bytes are saved, for {wire.bytes[UP]} sent")
