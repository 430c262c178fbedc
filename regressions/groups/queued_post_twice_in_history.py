"""A post that is still queued on one device, and that another sends under its printed ID, is once in the first one's history.
Promises: C10, N938. Control: the first device has sent it by then."""

from local_network import CONTROL, Worker, group, up, verdict
from teams import sync

up()
first, member = Worker(), Worker()
group("team", first, [member])
second = first.restored()
sync(first, second)
printed = first("send", "team", "report", "--timeout", 5 if CONTROL else 0).must().lines("sent")[0]["id"]
second("send", "team", "report", "--id", printed, "--wait").must()
first.fetch()
sync(first)
states = [line["state"] for line in first("history", "team").lines("message") if line["text"] == "report"]
verdict(
    len(states) == 1, f"its history has it as {states}; `fetch` printed {first.shown}; the member has {member.fetch()}"
)
