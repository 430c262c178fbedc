"""Damage to a worker's store, as a bad block of the disk does it."""

import sqlite3

from local_network import Worker, need, run


def spoil(worker: Worker, first: str, last: str = "") -> None:
    """Zeroes one run of 4 KiB pages of mail.db: from that of the table or index `first` to that of `last`."""
    store = sqlite3.connect(f"file:{worker.home / 'mail.db'}?immutable=1", uri=True)
    pages = dict(store.execute("SELECT name, rootpage FROM sqlite_master"))
    store.close()
    with open(worker.home / "mail.db", "r+b") as file:
        file.seek((pages[first] - 1) * 4096)
        file.write(bytes(4096 * (pages[last or first] - pages[first] + 1)))


def repair(worker: Worker) -> str:
    """What `repair` says, in one line and without the path."""
    said = run("--home", worker.home, "repair").must().out
    need("rebuilt" in said, "the damage was not noticed")
    return " ".join(said.partition("The damaged file")[0].split())
