"""Usage: consumer.py HOME DATABASE. Stores each message with its token, and prints the count. It drops no repeat."""

import sqlite3
import sys

from swarmpost import Client

db = sqlite3.connect(sys.argv[2])
db.executescript("PRAGMA journal_mode = WAL; PRAGMA synchronous = OFF; CREATE TABLE IF NOT EXISTS got (token, text)")
count, token = db.execute("SELECT rowid, token FROM got ORDER BY rowid DESC").fetchone() or (0, "start")
for message in Client(sys.argv[1]).follow(token):
    with db:
        db.execute("INSERT INTO got VALUES (?, ?)", (message.token, message.text))
    print(count := count + 1, flush=True)
