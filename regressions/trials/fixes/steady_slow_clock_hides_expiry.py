"""A sender's clock is always an hour slow. Their urgent message expires unread, and they sync. It must say so, and `resend`
must take it (RC4). --control: the clock is right.
"""

import os
import time

from linked_kit import history
from local_network import CONTROL, Worker, need, run, up, verdict
from wrong_clock import wrong_clock

up()
run("network", "set", "--retention", "20s", "--yes").must()
sender, reader = Worker(), Worker()
need(reader.send(sender.address, "hello"), "the first message was not saved")
right = dict(os.environ)
os.environ.update({} if CONTROL else wrong_clock("-1h"))
need(sender.fetch(), "the first message did not come")
row = sender("send", reader.address, "Leave the camp", "--urgent", "--wait").must().lines("sent")[0]["row"]
time.sleep(40)
sender("sync").must()
got, line = reader.fetch(), history(sender, reader.address)[-1]
resend = sender("resend", row)
os.environ.clear()
os.environ.update(right)
need(not got, "it had not expired")
verdict(
    line["receipt"] == "expired" and resend.code == 0,
    f"it has expired unread; the sender sees {line['state']}, receipt {line['receipt']}; `resend` exited with {resend.code}",
)
