"""A group's swarm is lost with an order, and posts wait for its admin. The caller corrects the order, sees that the correction
waits, and cancels it. The order stands, and says saved. It must go again.

Promises: M1, B6. --control: no correction is written.
"""

from burning import burn
from linked_kit import settle
from local_network import CONTROL, Worker, group, need, swarm, verdict, within
from orders_kit import calls

WORDS = "Leave by the north road"
members = swarm()
admin, caller, member = Worker(), Worker(), Worker()
group("team", admin, [caller, member])
admin("group", "poster", "add", "team", caller.address, "--wait").must()
settle(caller)
caller("roll-call", "start", "team", WORDS, "--wait").must()
burn(members)
admin("sync", "--timeout", 5)
if not CONTROL:
    caller("roll-call", "correct", "Leave now", "--timeout", 8)
    waiting = [line for line in caller("outbox").lines("message") if "Leave now" in line["text"]]
    need(waiting, "the correction did not wait")
    caller("cancel", waiting[0]["row"]).must()
need(within(30, lambda: admin("group", "vouch", "team", "--wait", "--timeout", 10).code == 0), "no vouching")
settle(caller, admin, member)
own, theirs = calls(caller)[0], [call["text"] for call in calls(member) if call["open"]]
verdict(
    theirs == [WORDS] or own["state"] != "saved",
    f"the caller sees {own['text']!r} as {own['state']}; the member has {theirs}",
)
