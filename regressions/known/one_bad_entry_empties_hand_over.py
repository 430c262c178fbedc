"""A member returns after `accept-loss` with the only copy of five saved texts. One bit is wrong in an entry of its log that is no mail.
The texts are sound, so they must be handed over before the log is marked (M5, B6).

--control: no bit is wrong.
"""

import shutil
import signal
import struct

from copies import wait_for_all_copies
from local_network import CONTROL, Worker, each, need, verdict, within
from rig import Machine, admit, flip, found, run, settle

CUSTODY = bytes([2, 10])
_, _, (away, *burnt) = found()
sender, reader = Worker(), Worker()
for number in range(5):
    need(sender.send(reader.address, f"text {number}"), "a send was not saved")
name = away.number()
wait_for_all_copies([away, *burnt])
away.stop()
each(lambda one: one.stop(signal.SIGKILL), burnt)
for one in burnt:
    shutil.rmtree(one.data)
    one.start()
need(within(30, lambda: run("node", "declare-lost", name).code == 0), "it was not declared lost")
admit(Machine("new"))
need(within(90, lambda: run("network", "accept-loss", "swarm1", "--yes").code == 0), "no loss was accepted")
settle().must()
for path in [] if CONTROL else away.data.glob("groups/*/*.segment"):
    content, offset = path.read_bytes(), 0
    while offset + 30 <= len(content):
        (length,) = struct.unpack_from("<I", content, offset + 22)
        if content[offset + 4] == ord("E") and content.startswith(CUSTODY, offset + 30):
            flip(path, offset + 30 + length // 2)
        offset += 30 + length
away.start()
shards = len(list(burnt[0].data.glob("groups/*")))
is_marked = within(60, lambda: len(list(away.data.glob("set-aside/*/handed-over"))) == shards)
verdict(
    len(reader.fetch()) == 5, f"{len(reader.shown)} of 5 sound texts came; every log is marked handed-over: {is_marked}"
)
