"""`delete --conversation` either refuses while the page holds a "Not sent" message for it, or erases that too.
Promises: W21, W36, U6. Control: the message is discarded on the page first."""

from local_network import CONTROL, Worker, need, up, verdict, within
from page_kit import end, picture, post
from rig import Page, at

up()
me, stranger = Worker(), Worker()
need(stranger.send(me.address, "Where is the clinic?"), "a send was not saved")
me("sync").must()
page = Page(me)
key = page.ask("state")["conversations"][0]["key"]
post(
    page,
    key,
    "The clinic is behind the mill",
    picture("clinic.jpg", "64x48", "-GPSLatitude=1.6585", "-GPSLongitude=29.2205"),
)
need(within(20, lambda: page.ask("state")["unqueued"][0]["problem"]), "the page did not ask about the location")
if CONTROL:
    page.call("Discard", {"id": page.ask("state")["unqueued"][0]["id"]})
end(page)
deleted = me("delete", "--conversation", stranger.address)
erased = deleted.code == 0 and deleted.lines("deleted")[0]["erased"]
state = Page(me).ask("state")
kept = [one["text"] for one in state["unqueued"]]
hidden = bool(kept) and key not in [one["key"] for one in state["conversations"]]
synced = at(me, "sync")
verdict(
    not (erased and kept),
    f"delete exits {deleted.code} with erased={erased}; the store still has {kept}; "
    f"the page has no conversation to show it in: {hidden}; sync exits {synced.code}",
)
