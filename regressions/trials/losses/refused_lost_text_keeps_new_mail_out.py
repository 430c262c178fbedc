"""Dropped mail that goes again after a loss keeps no new mail out (QU5).

A reader fetches and drops reports that took nine tenths of the quota, and a colleague's text. The swarm is lost. The reporter's
device sends the reports again, and one new report. The colleague then sends an urgent text. So does somebody who had sent nothing.

--control: the colleague had sent nothing either.
"""

import os

from disasters import burn
from local_network import CONTROL, ROOT, Worker, need, run, swarm, verdict

members = swarm()
run("network", "set", "--mailbox-bytes", 4_000_000).must()
reader, reporter, colleague, newcomer = (Worker() for _ in range(4))
reader("contact", "add", "reporter", reporter.address).must()


def report() -> None:
    (ROOT / "report.bin").write_bytes(os.urandom(900_000))
    reporter("send", reader.address, "--file", ROOT / "report.bin", "--keep-location", "--wait").must()


need(CONTROL or colleague.send(reader.address, "good morning"), "mail does not flow")
for _ in range(4):
    report()
reader("fetch").must()
reader("drop").must()
burn(members)
reporter("sync", "--timeout", 10).must()
report()
codes = [
    one("send", reader.address, "Come now", "--urgent", "--wait", "--timeout", 15).code for one in (colleague, newcomer)
]
need(codes[1] == 0, "the mailbox takes no new mail")
reasons = [line["reason"] for line in colleague("outbox").must().lines("message")]
verdict(
    codes[0] == 0,
    f"the colleague's and the newcomer's urgent texts exited with {codes}; the colleague's outbox says {reasons}",
)
