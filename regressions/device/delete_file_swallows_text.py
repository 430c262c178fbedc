"""`delete --file` keeps the text, and `fetch` prints each message once. Promise: W10, W36. Control: low-data mode is off."""

import os

from local_network import CONTROL, ROOT, Worker, up, verdict

up()
sender, reader = Worker(), Worker()
reader("low-data", "off" if CONTROL else "on").must()
(ROOT / "map.bin").write_bytes(os.urandom(100_000))
sender("send", reader.address, "the bridge is down", "--file", ROOT / "map.bin", "--wait").must()
reader("sync").must()
row = reader("history", sender.address).must().lines("message")[0]["row"]
reader("delete", row, "--file").must()
fetched = reader("fetch").must()
texts = [line["text"] for line in fetched.lines("message") + fetched.lines("preview")]
verdict(texts == ["the bridge is down"], f"`fetch` printed {texts}")
