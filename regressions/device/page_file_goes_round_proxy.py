"""A file that is sent on a page with a proxy never goes round it. Promise: L8, and library.md ("a process with a proxy
queues nothing while another is online without one"). An earlier `ui` without the proxy still runs.
Control: a text is sent, and not a file. With --follower the other process is `fetch --follow`, and the reason is judged.
"""

import socket
import sys
import time

from device_kit import Listener
from local_network import CONTROL, ROOT, Worker, up, verdict
from page_kit import Page, befriend

up()
worker, friend = Worker(), Worker()
key, sheet = befriend(worker, "office", friend), ROOT / "names.csv"
sheet.write_text("only by the proxy\n")
earlier = Listener(worker, "fetch", "--follow") if "--follower" in sys.argv else Page(worker)
time.sleep(3)
down = socket.socket()
down.bind(("127.0.0.1", 0))
page = Page(worker, env={"https_proxy": f"socks5://127.0.0.1:{down.getsockname()[1]}", "no_proxy": "", "NO_PROXY": ""})
answers = []
for number in range(5):
    answers.append(page.post(key, f"secret {number}", None if CONTROL else sheet)[0])
    time.sleep(1)
time.sleep(6)
got = friend.fetch()
reasons = {(one["problem"] or {}).get("text", "preparing") for one in page.state()["unqueued"]}
verdict(
    not got and not any("program ended" in reason for reason in reasons),
    f"with its proxy down the page answers {answers} and says {sorted(reasons)}; the friend has {got}",
)
