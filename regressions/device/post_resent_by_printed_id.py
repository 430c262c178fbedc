"""A post that a second device sends again under its printed `id` is once in the first device's history, and is not printed there.
Promises: B3, as N22 and N24. Control: the second device has fetched it first."""

from local_network import CONTROL, Worker, group, up, verdict

up()
first, member = Worker(), Worker()
group("team", first, [member])
second = first.restored()
second("sync").must()
printed = first("send", "team", "once", "--wait").must().lines("sent")[0]["id"]
if CONTROL:
    second("sync").must()
second("send", "team", "once", "--id", printed, "--wait").must()
counts = {}
for name, device in ("first", first), ("second", second), ("member", member):
    shown = device.fetch().count("once")
    counts[name] = shown, [line["text"] for line in device("history", "team").must().lines("message")].count("once")
verdict(all(listed == 1 for _, listed in counts.values()), f"times printed, and in the history: {counts}")
