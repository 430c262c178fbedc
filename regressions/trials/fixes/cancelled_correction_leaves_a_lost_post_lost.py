"""A group's swarm is lost, and posts wait for its admin. An author corrects a post, sees that the correction waits, and
cancels it. The post stands, and says saved. It must go again.

Promises: M1, B6. --control: no correction is written.
"""

from burning import burn
from linked_kit import history, settle
from local_network import CONTROL, Worker, group, need, swarm, verdict, within

WORDS = "The bridge is down"
members = swarm()
admin, author, reader = Worker(), Worker(), Worker()
group("team", admin, [author, reader])
row = author("send", "team", WORDS, "--wait").must().lines("sent")[0]["row"]
burn(members)
admin("sync", "--timeout", 5)
if not CONTROL:
    correction = author("correct", row, "The bridge is down!", "--timeout", 8).lines("sent")[0]
    need(correction["state"] != "saved", "the correction did not wait")
    author("cancel", correction["row"]).must()
need(within(30, lambda: admin("group", "vouch", "team", "--wait", "--timeout", 10).code == 0), "no vouching")
settle(author, admin, reader)
own = next(line for line in history(author, "team") if line["row"] == row)
theirs = [line["text"] for line in history(reader, "team")]
verdict(
    WORDS in theirs or own["state"] != "saved",
    f"the author sees {own['text']!r} as {own['state']}, may_resend={own['may_resend']}; the reader has {theirs}",
)
