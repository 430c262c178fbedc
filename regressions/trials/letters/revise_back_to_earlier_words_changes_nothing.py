"""`send --revise --wait` that exits with 0 leaves its words standing for the reader (CW1, CW6, W5).

A feed says OPEN, then CLOSED, and then OPEN again. The last comes from its second device, which last synced before CLOSED.
A device that is restored from a backup of that time behaves alike, even after a `sync`.
Control: the second device has heard of CLOSED."""

from linked_kit import history, linked, settle
from local_network import CONTROL, Worker, need, up, verdict

up()
first, reader = Worker(), Worker()
second = linked(first)


def publish(device: Worker, words: str) -> int:
    return device("send", reader.address, words, "--id", "road-7", "--revise", "--wait").code


need(publish(first, "OPEN") == 0, "OPEN was not saved")
settle(first, second)
need(publish(first, "CLOSED") == 0, "CLOSED was not saved")
if CONTROL:
    settle(first, second)
code = publish(second, "OPEN")
settle(first, second, reader)
standing = [line["text"] for line in history(reader, first.address) if not line["superseded"]]
need(standing, "no mail came")
verdict(
    code != 0 or standing == ["OPEN"],
    f"the last `send --revise OPEN --wait` exited with {code}, and the reader has {standing}",
)
