"""`repair` does not say "Nothing was lost" when it has lost the worker's low-data mode and disk budget.
One 4 KiB page of mail.db is zeroed, that of its settings. Promise: W29 ("lists losses"), F8. Control: a page of an index is zeroed."""

import os
import sqlite3

from local_network import CONTROL, ROOT, Worker, need, run, up, verdict

up()
sender, reader = Worker(), Worker()
reader("contact", "add", "sender", sender.address).must()
reader("low-data", "on").must(), reader("disk-budget", 1).must()
(ROOT / "video.bin").write_bytes(os.urandom(3_000_000))
sender("send", reader.address, "--file", ROOT / "video.bin", "--wait").must()
store = sqlite3.connect(f"file:{reader.home / 'mail.db'}?immutable=1", uri=True)
((page,),) = store.execute(
    "SELECT rootpage FROM sqlite_master WHERE name = ?", ["messages_by_id" if CONTROL else "settings"]
)
store.close()
with open(reader.home / "mail.db", "r+b") as file:
    file.seek((page - 1) * 4096)
    file.write(bytes(4096))
said = run("--home", reader.home, "repair").must().out
need("rebuilt" in said, "the damage was not noticed")
is_low, budget = (
    reader("status").must().lines("status")[0]["low_data"],
    reader("disk-budget").must().lines("disk_budget")[0]["bytes"],
)
used = reader("sync").must().lines("sync")[0]["bytes"]
is_silent = "Nothing was lost" in said
verdict(
    is_low and budget == 1_000_000 or not is_silent,
    f'repair said "Nothing was lost": {is_silent}; low-data is {is_low}, the budget {budget}, and the next sync used {used} bytes',
)
