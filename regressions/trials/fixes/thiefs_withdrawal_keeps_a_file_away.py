"""A colleague sends a long text, and their device is seized and revoked. The thief withdraws the text before its reader connects.
That changes nothing (CW4), so the reader's `fetch` must bring it. --control: the thief does nothing.
"""

import os
import time

from linked_kit import history, settle
from local_network import CONTROL, up, verdict
from office import office

up()
registrar, author, reader = office("E1,Amina,Goma,\nE2,Bob,Goma,\n")
report = os.urandom(40_000).hex()
row = author("send", reader.address, report, "--wait").must().lines("sent")[0]["row"]
registrar("staff", "revoke", "E1", "--wait").must()
if not CONTROL:
    time.sleep(3)
    author("withdraw", row, "--wait").must()
for _ in range(3):
    reader.fetch()
settle(reader)
line = history(reader, author.address)[0]
has_come, file = report in reader.fetch(), line["file"] and line["file"]["state"]
verdict(has_come, f"withdrawn={line['withdrawn']}, file {file}; fetch has {'' if has_come else 'not '}brought the text")
