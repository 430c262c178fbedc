"""`send` exits with 4 and says that sending again with the printed `--id` is safe (B3, W6). The worker does so.

--control: there is one file, not two.
"""

import re

from local_network import CONTROL, NET, ROOT, Worker, need, run, up, verdict

up()
sender, reader = Worker(), Worker()
files = [ROOT / name for name in (["a.csv"] if CONTROL else ["a.csv", "b.csv"])]
for file in files:
    file.write_text(file.name)
command = ("send", reader.address, "the survey", "--file", *files, "--wait")
run("local", "down", "--dir", NET).must()
first = sender(*command, "--timeout", 2)
need(first.code == 4, "the first try was not in doubt")
run("local", "up", "--dir", NET).must()
advice = re.search(r"again with --id (\w+) is safe", first.err)
(sender(*command, "--id", advice[1]) if advice else sender("sync")).must()
got = [line["file"]["name"] for line in reader("fetch").must().lines("message")]
verdict(len(got) == len(files), f"the reader got {got}")
