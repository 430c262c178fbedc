"""A text's entry is damaged in every log, so it is read from the members' files of heads. One member's file is damaged too, and four
are sound. The five are retired. "Nothing is given up": the mailbox must stay readable (C3, C22, O8).

--control: that file is sound too.
"""

import time

from local_network import CONTROL, Worker, each, need, verdict, within
from rig import Machine, admit, flip, found, noise, op

_, _, old = found()
sender, reader, texts = Worker(), Worker(), ["before", noise(7_000), "after"]
need(all(sender.send(reader.address, text) for text in texts), "a send was not saved")
numbers = [one.number() for one in old]
each(Machine.stop, old)
for one in old:
    flip(*one.largest_entry())
if not CONTROL:
    heads = max(old[0].data.glob("index/heads/*"), key=lambda path: path.stat().st_size)
    flip(heads, heads.stat().st_size // 2)
each(Machine.start, old)
time.sleep(3)
need(reader.restored().fetch(20) == texts, "the mail could not be read before the move")
admit(*(Machine(f"t{n}") for n in range(5)))
op("node", "retire", *numbers, "--no-wait").must()
have_left = within(60, lambda: not any(one.running() for one in old))
verdict(
    reader.fetch(20) == texts, f"{len(reader.shown)} of 3 saved texts can be read; the old nodes have left: {have_left}"
)
