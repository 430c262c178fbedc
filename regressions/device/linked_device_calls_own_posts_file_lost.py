#!/usr/bin/env python3
"""A file that the worker posted is in the group's swarm. A linked device gets it, as a restored one (the control) does."""

import random

from linked_kit import history, linked, settle
from local_network import CONTROL, ROOT, Worker, group, up, verdict

up()
old, friend = Worker(), Worker()
group("team", old, [friend])
(ROOT / "map.bin").write_bytes(random.Random(1).randbytes(200_000))
long_text = random.Random(2).randbytes(30_000).hex()
old("send", "team", "map", "--file", ROOT / "map.bin", "--wait").must()
old("send", "team", "-", "--wait", stdin=long_text).must()
settle(old)
new = old.restored() if CONTROL else linked(old)
settle(old, new)
posts = history(new, "team")
[post] = [line for line in posts if line["text"] == "map"]
saved, is_whole = new("save", post["row"]), any(line["text"] == long_text for line in posts)
verdict(
    saved.code == 0 and is_whole,
    f"file {post['file']['state']}, save exits {saved.code}; texts of {[len(line['text']) for line in posts]} characters, "
    f"the last with file {posts[-1]['file']}",
)
