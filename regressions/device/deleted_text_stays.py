"""When `delete` says `erased: true`, the text has left the home, also if a catch-up was cut short before. Promise: W21.
The swarm's copy is dropped by another device. Whoever then finds the laptop removes the store's notes of deleted IDs with SQLite, and runs
`fetch`: whatever that prints came from the home. Control: the catch-up ends before the delete."""

import sqlite3

from device_kit import Link, finish, noise, objects, queue, start
from local_network import CONTROL, Worker, need, up, verdict

up()
informant, office, laptop = Worker(), Worker(), Worker()
queue(office, laptop.address, (f"routine {noise(2000)}" for _ in range(200)))
queue(informant, laptop.address, (f"secret {number}" for number in range(5)))
synced = finish(start(laptop, "sync", "--timeout", 2, env=(Link() if CONTROL else Link(allowance=150_000)).env))
need(synced.code == (0 if CONTROL else 5), f"sync exited with {synced.code}")
deleted = laptop("delete", "--conversation", informant.address).must().lines("deleted")[0]
need(deleted["messages"] == 5, f"{deleted['messages']} of 5 were there to delete")
other = laptop.restored()
other("sync").must(), other("drop").must()
need(not laptop.restored().fetch(), "the swarm still has mail")

store = sqlite3.connect(laptop.home / "mail.db")
store.create_function("checksum", -1, lambda *_: 0, deterministic=True)
store.executescript("DELETE FROM seen WHERE row IS NULL; DELETE FROM early WHERE row NOT IN (SELECT row FROM messages)")
store.close()
back = [line["text"] for line in objects(laptop("fetch").out) if line.get("text", "").startswith("secret")]
verdict(
    not (deleted["erased"] and back),
    f"`delete` said erased: {deleted['erased']}; {len(back)} of the 5 deleted texts were read back from the home",
)
