"""One worker's clients that call `drop_fetched` in a loop do not hold up other workers' sends. Promises: C25, X1.

1,000 clients of one worker, who has 95,000 texts waiting, loop for 20 s, while 16 others send. Control: 100 texts wait.
"""

import os
import resource
import time

from local_network import CONTROL, Worker, each, need, run, up, verdict
from programs import Integrator, example

CLIENTS, SECONDS, SLOW = 1000, 20, 2
program = example("integrator")
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
up()
worker = Worker()
crowd = Integrator(program, worker)
crowd("batch", worker.address, 100 if CONTROL else 95_000, 0)
need(crowd.ends("flush", 150) and not crowd.counts()["outbox"], "the texts were not saved")
pairs = each(lambda _: (Worker(), Worker()), range(16))
crowd("keep_dropping", CLIENTS, SECONDS + 2)
end = time.monotonic() + SECONDS


def keep_sending(pair: tuple[Worker, Worker]) -> list[float]:
    waits = []
    while (start := time.monotonic()) < end:
        pair[0].send(pair[1].address, "hello", 10)
        waits.append(time.monotonic() - start)
        time.sleep(0.5)
    return waits


waits = sum(each(keep_sending, pairs, len(pairs)), [])
status, slow = run("network", "status").out.partition(":")[0], sum(wait > SLOW for wait in waits)
verdict(
    slow < 3,
    f"{slow} of {len(waits)} sends by others took over {SLOW} s, the worst {max(waits):.1f} s; {status}; load {os.getloadavg()[0]:.0f}",
)
