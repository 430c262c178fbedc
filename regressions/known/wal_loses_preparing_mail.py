"""K6 for what the page has taken and is still preparing: it survives harm to `mail.db-wal` after a crash, or its loss
is reported. Promises: U5, W30, docs/reference/device.md ("They are on disk by then"). Control: the crash alone."""

import signal

from local_network import CONTROL, Worker, up, verdict
from owner import crash
from page_kit import end, key_of, picture, post
from rig import OFFLINE, Page, at

up()
me, amina, photo = Worker(), Worker(), picture("field.jpg", "7000x5000")
me("contact", "add", "Amina", amina.address).must()
page, key = Page(me, OFFLINE), key_of(me)
post(page, key, "The north field", photo, photo=True)
post(page, key, "Take the north road")
crash(me.home, page.process.pid)
end(page, signal.SIGKILL)
if not CONTROL:
    (me.home / "mail.db-wal").unlink()
results = [at(me, command) for command in ("doctor", "repair", "sync")]
is_told = any(result.code for result in results) or "Nothing was changed" not in results[1].out
got = amina.fetch()
verdict(len(got) == 2 or is_told, f"{len(got)} of 2 arrived; doctor, repair or sync told of a loss: {is_told}")
