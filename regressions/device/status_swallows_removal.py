"""The loss that a removal causes is reported by the next `fetch` or `sync`, whichever command learnt of it (commands.md; N26, K10). Control: no `status`."""

import time

from local_network import CONTROL, Worker, group, need, up, verdict, within
from page_kit import Page

up()
admin, worker = Worker(), Worker()
group("team", admin, [worker, Worker()])
page = Page(worker)
admin("group", "remove", "team", worker.address, "--wait").must()
need(within(30, lambda: "removed" in str(page.state()["conversations"])), "it never heard")
time.sleep(1)
if not CONTROL:
    worker("status").must()
told = worker("fetch").must().err
verdict('"loss"' in told, f"fetch says {told.strip()!r}")
