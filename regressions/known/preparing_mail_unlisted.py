"""Mail that the page has taken, and that waits in the store since `ui` ended, is listed by `outbox` and counted by
`status`, and a later text does not pass it. Promises: W18, W7, C6. Control: `ui` ends once all is queued."""

import signal

from local_network import CONTROL, Worker, need, up, verdict, within
from page_kit import end, key_of, picture, post
from rig import OFFLINE, Page, at

up()
me, amina, photo = Worker(), Worker(), picture("field.jpg", "7000x5000")
me("contact", "add", "Amina", amina.address).must()
page, key = Page(me, OFFLINE), key_of(me)
post(page, key, "The north field", photo, photo=True)
post(page, key, "Take the north road")
if CONTROL:
    need(within(60, lambda: not page.ask("state")["unqueued"]), "the photo was never queued")
end(page, signal.SIGINT)
listed = len(me("outbox").must().out.splitlines())
at(me, "outbox"), at(me, "status"), at(me, "history", "Amina")
need(me.send("Amina", "No, take the south road"), "a send was not saved")
at(me, "doctor"), at(me, "fetch")
me("sync").must(), amina("sync").must()
order = [line["text"] for line in amina("history", me.address).must().lines("message") if "road" in line["text"]]
verdict(
    listed >= 2 and order == ["Take the north road", "No, take the south road"],
    f"`outbox` listed {listed} of 2 waiting messages; Amina's history has {order}",
)
