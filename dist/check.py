"""For `dist/check`. The arguments run a worker's program. Wine takes paths such as /tmp/x as they are."""

import json
import os
import random
import signal
import subprocess
import sys
import urllib.request
from pathlib import Path

sys.dont_write_bytecode = True
sys.path += [str(Path(__file__).parents[1] / "regressions" / folder) for folder in ("links", "kit")]
import own_wire  # noqa: E402, F401
from local_network import NET, ROOT, Result, Worker, up, verdict, within  # noqa: E402

HOME, TEXT = ROOT / "дом 1", "مرحبا, naïve"


def start(*words: object) -> subprocess.Popen[str]:
    command = [*sys.argv[1:], "--home", str(HOME), "--json", *map(str, words)]
    pipe = subprocess.PIPE
    return subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, encoding="utf-8")


def run(*words: object, stdin: str = "") -> Result:
    child = start(*words)
    out, err = child.communicate(stdin)
    expect(child.returncode == 0, f"{words}: exit {child.returncode}: {err[-400:]}")
    return Result(0, out, err)


def expect(held: object, what: str) -> None:
    if not held:
        verdict(False, what)


def next_line(child: subprocess.Popen[str], kind: str) -> dict[str, str]:
    assert child.stdout
    return next(line for line in map(json.loads, child.stdout) if line["type"] == kind)


def exchange(blocked: str) -> None:
    """A text and a file each way, while workers' packets of one protocol are dropped. Nodes keep their connections."""
    rule = "meta l4proto udp" if blocked == "udp" else "tcp flags == syn"
    data = random.Random(blocked).randbytes(1 << 20)
    (path := ROOT / f"{blocked} é.bin").write_bytes(data)
    other("send", address, TEXT, "--file", path, "--wait").must()
    table = f"table ip block {{ chain in {{ type filter hook input priority 0; {rule} drop; }}; }}"
    subprocess.run(["nft", table], check=True)
    texts = [line["text"] for line in run("fetch").lines("message")]
    run("send", other.address, TEXT, "--file", path, "--wait")
    subprocess.run(["nft", "delete table ip block"], check=True)
    expect(texts == [TEXT] and other.fetch()[-1] == TEXT, f"no {blocked}: {texts} {other.shown}")
    for home in HOME, other.home:
        expect((home / "downloads" / path.name).read_bytes() == data, f"no {blocked}: a file differs")


def end_all() -> None:
    """Kills this home's commands and its owner, which are the only ones in this namespace that run the program."""
    here, program = Path("/proc/self/ns/net").readlink(), Path(sys.argv[-1]).parent.name.encode()
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_bytes()
            if (process / "ns/net").readlink() == here and program in words and b"check.py" not in words:
                found.append(int(process.name))
        except OSError:
            continue
    expect(len(found) >= 3, f"two commands and their owner should run, and {len(found)} do")
    for number in found:
        os.kill(number, signal.SIGKILL)


up()
other = Worker()

# With no command, it asks for an invite and serves the page.
page = start()
print(f'"{NET / "invite"}"', file=page.stdin, flush=True)
address = next_line(page, "address")["address"]
url = next_line(page, "ui")["url"]
expect(b"<title>" in urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url).read(), "no page")
expect(
    within(10, lambda: (HOME / "page.html").exists() and url in (HOME / "page.html").read_text()),
    "nothing leads the browser to the page",
)

# Commands share that one's owner. Mail that they have queued outlasts a kill of them all.
follower = start("fetch", "--follow")
expect(other.send(address, "live") and next_line(follower, "message")["text"] == "live", "the follower heard nothing")
run("send", other.address, "queued", "--timeout", 0)
end_all()
run("sync")
expect(other.fetch() == ["queued"], f"after a kill: {other.shown}")
run("fetch")

exchange("tcp")
exchange("udp")
run("doctor")

with (HOME / "mail.db").open("r+b") as store:
    store.write(bytes(100))
run("repair")
rows = [line for line in run("history", other.address).lines("message") if line["text"] == TEXT]
expect(len(rows) == 4, f"after a repair: {rows}")
run("passphrase", stdin="a long enough passphrase\n")
expect(not list((HOME / "downloads").iterdir()), "a passphrase left plain copies")
verdict(True, "it joined, served its page, and sent and fetched by QUIC and by TCP")
