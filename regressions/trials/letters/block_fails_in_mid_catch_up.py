"""A worker can block a stranger whose flood is still coming in on a slow link (W25), and a sound store is not called
damaged (W28 to W30). Control: the rest of the flood is fetched first."""

import json

from catch_up import COUNT, fetch_the_newest, flood
from linked_kit import history
from local_network import CONTROL, Worker, up, verdict

up()
stranger, reader = Worker(), Worker()
reader("sync").must()
flood(stranger, reader.address)
fetch_the_newest(reader, stranger.address)
if CONTROL:
    reader("sync").must()
had = len(history(reader, stranger.address))
block = reader("contact", "block", stranger.address)
said = json.loads(block.err.splitlines()[-1])["message"] if block.code else ""
rebuilt = reader("repair").must().lines("repair")[0]["rebuilt"]
verdict(
    block.code == 0,
    f"with {had} of {COUNT} fetched, `contact block` exited with {block.code}: {said!r}; rebuilt={rebuilt}",
)
