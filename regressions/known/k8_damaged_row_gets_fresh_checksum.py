"""One flipped bit in an `unknown` message's row is noticed, and never makes a delivered message `refused`. Promises: W30, C13, A1.
Control: no bit is flipped."""

import signal
import sqlite3
import time

from local_network import CONTROL, Worker, need, verdict
from rig import at, flip, found

_, _, members = found()
sender, reader = Worker(), Worker()
sender("send", reader.address, "hello", "--id", "report", "--wait").must()
sent = sender("send", reader.address, "hello", "--id", "report", "--timeout", 0).must()
need(
    sent.lines("sent")[0]["resend"] == "unknown" and "hello" in reader.fetch(),
    "the message is not both unknown and delivered",
)

# In SQLite's format a column that is 0 or 1 is one byte of its row's header, 8 or 9.
store = sender.home / "mail.db"
looking = sqlite3.connect(f"file:{store}?immutable=1", uri=True)
((page,),) = looking.execute("SELECT rootpage FROM sqlite_schema WHERE name = 'outbox'")
((page_bytes,),) = looking.execute("PRAGMA page_size")
column = [row[1] for row in looking.execute("PRAGMA table_info(outbox)")].index("doubted")
looking.close()
content, start = store.read_bytes(), (page - 1) * page_bytes
offset = start + int.from_bytes(content[start + 8 : start + 10], "big")
for _ in range(3 + column):  # The row's size and number, the header's size, and the earlier columns.
    while content[offset] & 0x80:
        offset += 1
    offset += 1
need(content[offset] == 9, "`doubted` was not found")
if not CONTROL:
    flip(store, offset)

for member in members[:3]:
    member.stop(signal.SIGKILL)
time.sleep(4)
synced = at(sender, "sync", "--timeout", 10)
states = [line["resend"] or line["state"] for line in sender("outbox").lines("message")]
repaired = at(sender, "repair")
at(sender, "cancel", 1)
verdict(
    "refused" not in states,
    f"the reader has the message; sync exited {synced.code}, the outbox has it as {states}, and repair says: {repaired.out.strip()[:40]}",
)
