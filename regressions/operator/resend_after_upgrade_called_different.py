"""The very same `send --id` is repeated after the worker's upgrade. It must exit 0, and not be called a different message that needs
another ID, which would show it twice. Promises: B3, R2. Control: the first send is by this release too. Needs ffmpeg."""

import random
import subprocess

from fleet import say
from local_network import CONTROL, NET, ROOT, Worker, need, run, up, verdict
from releases import up_old, upgrade

photo, report, home, spare = ROOT / "pump.jpg", ROOT / "report.txt", ROOT / "home", ROOT / "spare"
drawn = subprocess.run(
    ["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "mandelbrot=size=2400x1600", "-frames:v", "1", "-q:v", "2", photo]
)
need(drawn.returncode == 0, "ffmpeg made no picture")
report.write_text("".join(f"line {random.randrange(1000)} of the report {n}\n" for n in range(30_000)))
up() if CONTROL else up_old()
reader = Worker()
run("--home", home, "init", "--invite", NET / "invite").must()


def send(home, label, option, path):
    result = run("--home", home, "--json", "send", reader.address, label, option, path, "--id", label, "--wait")
    say(label, result.code, result.err.strip())
    return result


send(home, "photo", "--photo", photo).must()
send(home, "restored", "--file", report).must()
row = send(home, "deleted", "--file", report).must().lines("sent")[0]["row"]
run("--home", home, "delete", row).must()
upgrade()
run("--home", spare, "restore", "--invite", NET / "invite", stdin=run("--home", home, "phrase").must().out).must()
codes = {
    "a photo": send(home, "photo", "--photo", photo).code,
    "a report that was deleted": send(home, "deleted", "--file", report).code,
    "a report, from a restored device": send(spare, "restored", "--file", report).code,
}
shown = sorted(reader.fetch())
verdict(
    not any(codes.values()) and shown == ["deleted", "photo", "restored"], f"the repeats exit {codes}; shown: {shown}"
)
