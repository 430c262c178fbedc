"""A swarm's loss is accepted, and one of its members then returns with all the mail. The operator has no more use for it, and retires it.
`retire` "moves the nodes' mail away, and says when each may be switched off" (O8), and such a member "hands over any mail that only it
has" (M5). The sender is offline.

--control: the node is retired only after its hand-over.
"""

import json
import signal
import time

from copies import wait_for_all_copies
from fleet import Machine, found, op, run, say, settle
from local_network import CONTROL, Worker, each, need, verdict, within

TEXTS = 60_000
_, _, old = found()
sender, *readers = each(lambda _: Worker(), range(41))
lines = "".join(json.dumps({"to": readers[n % 40].address, "text": f"text {n}"}) + "\n" for n in range(TEXTS))
sender("send", "--json-lines", "--wait", "--timeout", 120, stdin=lines).must()
wait_for_all_copies(old)
each(lambda one: one.switch_off(signal.SIGKILL), old)
op("node", "declare-lost", *(word for one in old for word in ("--host", one.name))).must()
# Seven, so that the one which returns has no place, and its retirement nothing else to wait for.
new = [Machine(f"t{n}", "storage") for n in range(7)]
each(Machine.start, new)
op("network", "admit", *(one.folder for one in new)).must()
need(within(90, lambda: not run("network", "accept-loss", "all", "--yes").code), "no loss was accepted")
settle().must()

back = old[0]
back.start()
op("node", "ready", "--host", back.name, "--wait", "60s").must()
op("network", "status").must()


def handed_over() -> tuple[int, int]:
    return len(list(back.folder.glob("data/set-aside/*/handed-over"))), len(list(back.folder.glob("data/set-aside/*")))


if CONTROL:
    need(within(200, lambda: handed_over()[0] >= 12), "the hand-over never ended")
say(handed_over())
op("node", "retire", "--host", back.name).must()
time.sleep(10)
say(handed_over(), back.running())
got = sum(each(lambda reader: len(reader.fetch(60)), readers, 4))
verdict(got == TEXTS, f"the reader gets {got} of {TEXTS} saved texts; the node still runs: {back.running()}")
