"""A `row` is never used for a second message on one device, also after `delete` and a `repair` (which loses nothing here: one page of
an index is zeroed). The manual tells programs to know repeats by `row`. Promise: W11, W10. Control: the handled messages are not deleted."""

import sqlite3

from local_network import CONTROL, Worker, need, up, verdict

up()
sender, reader = Worker(), Worker()


def exchange(label: str) -> dict[int, str]:
    need(all(sender.send(reader.address, f"{label} {number}") for number in range(5)), "a send was not saved")
    return {line["row"]: line["text"] for line in reader("fetch").must().lines("message")}


before = exchange("old")
if not CONTROL:
    for row in before:
        reader("delete", row).must()
store = sqlite3.connect(f"file:{reader.home / 'mail.db'}?immutable=1", uri=True)
((page,),) = store.execute("SELECT rootpage FROM sqlite_master WHERE name = 'messages_by_id'")
store.close()
with open(reader.home / "mail.db", "r+b") as file:
    file.seek((page - 1) * 4096)
    file.write(bytes(4096))
need(reader("repair").must().lines("repair")[0]["rebuilt"], "the damage was not noticed")
after = exchange("new")
need(len(before) == len(after) == 5, "not all mail came")
verdict(
    not before.keys() & after.keys(), f"rows before the repair: {sorted(before)}; of new mail after it: {sorted(after)}"
)
