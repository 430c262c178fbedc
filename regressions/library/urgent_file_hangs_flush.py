"""`flush` ends when the swarm has turned down all that it can be asked. Promise: A6.

A small file is queued, and then an urgent one that does not fit the reader's mailbox. Control: the second is not urgent.
"""

import time

from local_network import CONTROL, Worker, need, run, up, verdict
from programs import Integrator, example

program = example("integrator")
up()
run("network", "set", "--mailbox-bytes", 1_000_000).must()
time.sleep(3)
sender, reader = Integrator(program, Worker(), online="offline"), Worker()
small = sender("file", reader.address, 200_000, 1, "plain")
large = sender("file", reader.address, 2_000_000, 2, "plain" if CONTROL else "urgent")
sender("online", "yes")
ended = sender.ends("flush", 100)
need(sender("state", large) != "Saved", "the large file fitted")
verdict(
    ended,
    f"flush {'ended' if ended else 'had not ended after 100 s'}: "
    f"the small file is {sender('state', small)}, and the large one {sender('state', large)}",
)
