"""An `--id` that is revised has one standing text for its reader, and none once it is withdrawn (CW2, CW6, C11).

The first device sends an alert. The second has not heard of it, and while offline queues two updates with `--revise`.
It then syncs, and withdraws the alert. Control: the second device syncs before it queues the updates."""

from linked_kit import history, linked, settle
from local_network import CONTROL, Worker, need, up, verdict

up()
first, reader = Worker(), Worker()
second = linked(first)
settle(first, second)


def standing() -> list[str]:
    settle(first, second, reader)
    return [line["text"] for line in history(reader, first.address) if line["text"] and not line["superseded"]]


first("send", reader.address, "NORTH", "--id", "road", "--revise", "--wait").must()
if CONTROL:
    settle(first, second)
for words in "SOUTH", "EAST":
    second("send", reader.address, words, "--id", "road", "--revise", "--timeout", 0).must()
before = standing()
need(before, "no mail came")
code = second("withdraw", "--to", reader.address, "--id", "road", "--wait").code
after = standing()
verdict(
    len(before) == 1 and not after,
    f"the reader has {before} standing, and {after} once `withdraw` has exited with {code}",
)
