"""An urgent text is stored after an earlier one of 27 kB: to a person, to a group, and after both were refused in an outage. It
does not wait for one that has no room. Promise: W8. Control: the earlier one is short."""

from device_kit import noise
from local_network import CONTROL, Worker, group, need, run, swarm, up, verdict, within

up()
sender, reader = Worker(), Worker()
group("team", sender, [reader])


def write(to: str, characters: int = 27_000) -> int:
    sender("send", to, "-", "--timeout", 0, stdin=f"report {noise(100 if CONTROL else characters)}").must()
    return sender("send", to, "correction", "--urgent", "--wait", "--timeout", 20).code


def arrived() -> list[str]:
    lines = sorted(reader("fetch").must().lines("message"), key=lambda line: line["row"])
    return [line["text"].split()[0] for line in lines]


orders = {}
for case, to in [("person", reader.address), ("group", "team"), ("outage", reader.address)]:
    stopped = swarm()[:3] if case == "outage" else []
    for node in stopped:
        node.stop()
    code = write(to)
    need(code in ((3, 4) if stopped else (0,)), f"{case}: the urgent send exited with {code}")
    for node in stopped:
        node.start()
    need(within(90, lambda: sender("sync").code == 0), f"{case}: the outbox did not empty")
    orders[case] = arrived()
run("network", "set", "--mailbox-bytes", 1_000_000).must()
run("network", "status", "--wait", "60s").must()
code = write(reader.address, 3_000_000)
verdict(
    all(order == ["report", "correction"] for order in orders.values()) and code == 0,
    f"by row: {orders}; behind a text that has no room, it exits with {code}",
)
