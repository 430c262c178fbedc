"""A backlog is printed in the swarm's order, with no word of a loss, when `sync` and `fetch` read it at once over a slow
link, and it holds a message that its sender had cancelled and later sent again under its --id. No node fails.
Promises: B2, C6, W11, W3. Control: that message is not queued and cancelled beforehand, but only sent, in the same place."""

import json
import subprocess

from local_network import CONTROL, Worker, each, need, spawn, up, verdict
from slow_link import SlowLink

COUNT, DEVICES = 300, 4
up()
ann, bob, reader = Worker(), Worker(), Worker()
if not CONTROL:
    row = ann("send", reader.address, "report", "--id", "report", "--timeout", 0).must().lines("sent")[0]["row"]
    ann("cancel", row).must()
written = [f"{number} {'x' * 3000}" for number in range(COUNT)]
for writer, texts in (ann, written[: COUNT // 2]), (bob, written[COUNT // 2 :]):
    for text in texts:
        writer("send", reader.address, text, "--no-compress", "--timeout", 0).must()
    writer("sync").must()
ann("send", reader.address, "report", "--id", "report", "--wait").must()
written.append("report")
need(reader.fetch() == written, "one fetch alone did not print the mail in the order in which it was saved")

link, wrong = SlowLink(), 0
for device in each(lambda _: reader.restored(), range(DEVICES)):
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "env": link.env}
    commands = [spawn("--home", device.home, "--json", verb, **pipes) for verb in ("sync", "fetch")]
    said = [
        json.loads(line)
        for streams in each(lambda command: command.communicate(), commands)
        for line in "".join(streams).splitlines()
    ]
    need([command.returncode for command in commands] == [0, 0], f"a command failed: {said[-1:]}")
    printed = [line for line in said + device("fetch").must().lines("message") if line["type"] == "message"]
    need(sorted(line["text"] for line in printed) == sorted(written), "the device was not shown each message once")
    by_row = [written.index(line["text"]) for line in sorted(printed, key=lambda line: line["row"])]
    losses = device("status").must().lines("status")[0]["losses"]
    if [line["text"] for line in printed] != written or by_row != sorted(by_row) or losses:
        wrong += 1
        jumps = ", ".join(f"{a} then {b}" for a, b in zip(by_row, by_row[1:], strict=False) if b != a + 1)
        print(
            f"by row: {jumps}; losses in `status`: {losses}; warned of a loss: {any(line['type'] == 'loss' for line in said)}"
        )
verdict(not wrong, f"{wrong} of {DEVICES} devices had the mail out of order or were told of a loss")
