"""A report goes under `--id 1`, is read, and expires. A device that was restored from the phrase counts from 1 again, and its
other report is shown too (C11). It withdraws that one. The reader must keep the first report.

Promises: CW2 (only that message), B6. --control: the second report has another ID.
"""

from linked_kit import history
from local_network import CONTROL, Worker, need, up, verdict
from orders_kit import expire_all

FIRST, SECOND = "March: 40 tents delivered", "Sent by mistake"
up()
sender, reader = Worker(), Worker()
sender("send", reader.address, FIRST, "--id", "1", "--wait").must()
need(reader.fetch() == [FIRST], "the first report did not come")
expire_all()
new = sender.restored()
row = new("send", reader.address, SECOND, "--id", "2" if CONTROL else "1", "--wait").must().lines("sent")[0]["row"]
need(reader.fetch() == [FIRST, SECOND], "the second report did not come")
new("withdraw", row, "--wait").must()
reader.fetch()
kept = [(line["text"], line["withdrawn"]) for line in history(reader, sender.address)]
verdict((FIRST, False) in kept, f"after the second report was withdrawn, the reader has {kept}")
