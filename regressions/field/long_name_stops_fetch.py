"""A file whose name the downloads folder cannot take does not keep `fetch` from printing other mail. Promises: W10, W33, W14, B2.

An encrypted home (eCryptfs) takes names of 143 bytes at most. Here the folder's own path is so long that it leaves as many.
Control: a name of 70 bytes in place of 158.
"""

import os

from local_network import CONTROL, ROOT, Worker, need, up, verdict

NAME_BYTES = 143

folder, length = ROOT, os.pathconf(ROOT, "PC_PATH_MAX") - NAME_BYTES - 2
while length - len(str(folder)) > 200:
    folder /= "d" * 150
folder /= "d" * (length - len(str(folder)) - 1)
folder.mkdir(parents=True)
(folder / ("n" * NAME_BYTES)).touch()

up()
sender, stranger, reader = Worker(), Worker(), Worker()
report = ROOT / ("تقرير " * (6 if CONTROL else 14) + ".pdf")
report.write_bytes(b"report")
need(sender.send(reader.address, "before"), "a send was not saved")
stranger("send", reader.address, "--file", report, "--wait").must()
need(sender.send(reader.address, "after"), "a send was not saved")
tries = [reader("fetch", "--downloads", folder) for _ in range(3)]
texts = [line["text"] for one in tries for line in one.lines("message") if line["text"]]
verdict(
    texts == ["before", "after"],
    f"three fetches exited with {[one.code for one in tries]}, and printed {len(texts)} of 2 texts",
)
