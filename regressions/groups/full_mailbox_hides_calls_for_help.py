"""A caller whose mailbox is full still gets a call for help, and is told of the mailbox.

docs/reference/roll-calls.md: "A full mailbox". The caller has fetched everything, which frees no quota.
Control: the same mail, under the usual quota.
"""

import json
import os

from local_network import CONTROL, ROOT, Worker, group, run, up, verdict

QUOTA = 1_000_000
up()
if not CONTROL:
    run("network", "set", "--mailbox-bytes", QUOTA).must()
caller, reporter, hurt = Worker(), Worker(), Worker()
caller("contact", "add", "reporter", reporter.address).must()
group("team", caller, [reporter, hurt])
for size, count in (200_000, 5), (20_000, 10), (2_000, 10), (200, 30), (10, 30):
    for _ in range(count):
        (ROOT / "report.bin").write_bytes(os.urandom(size))
        words = "--file", ROOT / "report.bin", "--keep-location", "--wait", "--timeout", 4
        if reporter("send", caller.address, *words).code:
            for line in reporter("outbox").must().lines("message"):
                reporter("cancel", line["row"]).must()
            break
caller("fetch").must()

caller("roll-call", "start", "team", "Are you safe?", "--wait").must()
hurt("fetch").must()
answer = hurt("roll-call", "need-help", "--note", "Two of us are hurt", "--wait", "--timeout", 8)

commands = ["fetch"], ["sync"], ["status"], ["needs"], ["doctor"], ["roll-call", "board"]
said = [run("--home", caller.home, *words) for words in commands]
told = [words[0] for words, result in zip(commands, said, strict=True) if " full" in result.out + result.err]
board = caller("roll-call", "board").must().lines("board")[0]
verdict(
    answer.code == 0 and board["counts"]["needs_help"] == 1 and bool(told) != CONTROL,
    f"the answer exited with {answer.code}; the board counts {json.dumps(board['counts'])}; commands that say full: {told}",
)
