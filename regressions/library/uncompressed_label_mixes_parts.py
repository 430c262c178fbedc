"""A file that is called saved can be opened, though another device began to upload it under the same label. Promises: B1, B3, C30.

A program sends it as an `uncompressed` draft with `Tx::labelled_id`, and is killed in mid upload. The worker sends the same file from
their other device, with `send --id`. Control: the program's draft is compressed.
"""

import os
from pathlib import Path

from local_network import CONTROL, ROOT, Worker, need, up, verdict, within
from programs import Integrator, example
from slow_link import SlowLink

program = example("integrator")
up()
stock = ROOT / "stock.csv"
stock.write_text(os.urandom(1_500_000).hex())
worker, reader = Worker(), Worker()
bot = Integrator(program, worker, env=SlowLink(delay=0.02, bytes_per_second=100_000).env)
row = bot("labelled_file", reader.address, "stock-7", stock, "compressed" if CONTROL else "uncompressed")
need(within(20, lambda: int(bot("parts", row).split()[0]) > 0), "no part was uploaded")
need(bot("state", row) == "Queued", "the upload had ended")
bot.process.kill()

sent = worker.restored()("send", reader.address, "--id", "stock-7", "--file", stock, "--wait")
if sent.code == 2:
    verdict(True, "the second send was refused")
sent.must()
fetched = reader("fetch")
copies = [path for path in Path(reader.home / "downloads").glob("*") if path.read_bytes() == stock.read_bytes()]
files = [line.get("file") for line in reader("history", worker.address).must().lines("message")]
verdict(
    len(copies) == 1,
    f"`send --wait` exited 0, and the reader has {len(copies)} sound copies; its history has {files}"[:400],
)
