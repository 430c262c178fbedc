"""A waiting post that has been corrected is still corrected after `group move-posts`. Control: nothing is moved."""

from linked_kit import history, settle
from local_network import CONTROL, Worker, group, need, up, verdict

up()
author, reader = Worker(), Worker()
for name in "old", "new":
    group(name, author, [reader])
first = author("send", "new" if CONTROL else "old", "NORTH", "--timeout", 0).must().lines("sent")[0]["row"]
author("correct", first, "SOUTH", "--timeout", 0).must()
if not CONTROL:
    author("group", "move-posts", "old", "new").must()
settle(author, reader)
standing = [line["text"] for line in history(reader, "new") if not line["superseded"]]
need("SOUTH" in standing, f"the correction never came: {standing}")
verdict(standing == ["hello", "SOUTH"], f"these words stand for the reader: {standing}")
