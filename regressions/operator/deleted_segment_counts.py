"""One member's oldest segment is deleted while it runs. `ok-to-stop` for two others may say yes only once that is mended. Promise: O6, as K15.
With --swapped the segment is instead replaced, by a rename, with a damaged copy that has its time of change, and the question comes 12 s later.
Control: the segment is overwritten in place, which is K15's own case."""

import os
import sys
import time

from fleet import found, run
from local_network import CONTROL, ROOT, Worker, need, verdict

_, _, (spoilt, *others) = found()
worker = Worker()
(ROOT / "file").write_bytes(os.urandom(9_000_000))
for _ in range(12):
    worker("send", worker.address, "--file", ROOT / "file", "--wait").must()
    folder = max(spoilt.folder.glob("data/groups/*/*.segment"), key=lambda path: path.stat().st_size).parent
    if len(segments := sorted(folder.glob("*.segment"))) > 1:
        break
need(len(segments) > 1, "the log has one segment")
time.sleep(10)
segment, facts = segments[0], segments[0].stat()
if CONTROL or "--swapped" in sys.argv:
    damaged = bytearray(segment.read_bytes())
    damaged[100_000:1_100_000] = bytes(1_000_000)
    with (target := segment if CONTROL else ROOT / "copy").open("r+b" if CONTROL else "wb") as file:
        file.write(damaged)
    if not CONTROL:
        os.utime(target, ns=(facts.st_atime_ns, facts.st_mtime_ns))
        target.rename(segment)
        time.sleep(12)
else:
    segment.unlink()
code = run("node", "ok-to-stop", *(f"--host={other.name}" for other in others[:2])).code
mended = len(list(folder.glob("*.patch")))
verdict(
    code != 0 or mended >= 30,
    f"a segment of {facts.st_size} bytes; ok-to-stop exits {code}, with {mended} entries mended",
)
