"""Runs a cluster of several swarms under uneven load and faults, and writes FOLDER/record.jsonl for check.py.

SWARMPOST=... python3 load.py FOLDER [--seed N] [--seconds N] [--faults a,b] [--without act,act] ...
"""

import argparse
import hashlib
import itertools
import json
import os
import random
import resource
import select
import shutil
import socket
import struct
import subprocess
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from signal import SIGCONT, SIGINT, SIGKILL, SIGSTOP, SIGTERM, default_int_handler, signal

from cluster import (
    PROGRAM,
    ROUTER,
    WORKER_IP,
    Cluster,
    Node,
    Record,
    both_ways,
    delaying,
    dropping,
    enter_sandbox,
    new_machine,
    now,
    one_way,
)
from far_link import SlowLink

FAULTS = "kill,kill,term,pause,pause,reboot,cut,cut,partition,lossy,disk,disk,relay,relay,directory,below_three,power_cut,grow,shrink,lose,damage,damage,index,full,full,errors,errors,slow,files,blackout,hang,one_full,clone,directory_disk"
ALONE = (
    "below_three",
    "loss",
    "restore",
    "rolling",
    "two_any",
    "move_all",
    "move_few",
    "restore_files",
    "burn",
    "long_outage",
)
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("folder", type=Path)
parser.add_argument("--seed", type=int, default=1)
parser.add_argument("--seconds", type=float, default=300)
parser.add_argument("--people", type=int, default=18)
parser.add_argument("--storage", type=int, default=16)
parser.add_argument("--relays", type=int, default=9)
parser.add_argument("--pace", type=float, default=1, help="multiplies how often devices act")
parser.add_argument("--faults", default=FAULTS, help="or none")
parser.add_argument("--at-once", type=int, default=3, help="the most faults that overlap")
parser.add_argument("--without", default="", help="acts that devices leave out, such as drop,cancel,interrupt,members")
parser.add_argument("--retention", type=int, default=0, help="seconds; the default is the network's")
parser.add_argument("--quota", type=int, default=0, help="bytes in a mailbox")
parser.add_argument("--replace-after", default="30m")
parser.add_argument("--copy-pace", type=int, default=3_000_000)
parser.add_argument(
    "--also",
    default="",
    help="naps: whole devices stand still; stale: disks from before a loss may come back; wreck: one damaged disk survives it; moving: backups are from mid-move; shaky: members fail while a loss is accepted",
)
parser.add_argument("--long", type=float, nargs="*", default=[], help="further lengths of a fault, in seconds")
parser.add_argument("--expect-nodes", type=int, default=24, help="480 gives the default 960 shards")
parser.add_argument("--directory", type=int, default=3)
parser.add_argument("--file-bytes", type=int, default=600_000, help="the largest file")
parser.add_argument("--far", type=float, default=0, help="the share of devices behind a proxy with a long round trip")
parser.add_argument("--wan", type=int, default=0, help="milliseconds from each of the first nodes to any other")
parser.add_argument("--log", default="info", help="the level of every node's log")
parser.add_argument("--single", action="store_true", help="one fault a round, on two nodes at most, so mail must flow")
parser.add_argument("--hosts", type=int, default=0, help="storage nodes share so many hosts")
parser.add_argument(
    "--watch", type=float, default=1.5, help="seconds between an operator's looks at the status; 0 for none"
)
parser.add_argument("--whole-disk", action="store_true", help="disk faults strike `keys` too")
parser.add_argument("--headless", action="store_true", help="the directory is off during each round's faults")
options = parser.parse_args()
WITHOUT = set(options.without.split(","))
enter_sandbox()
signal(SIGINT, default_int_handler)  # A shell's `&` would leave it ignored in every command.
ROOT = options.folder.resolve()
ROOT.mkdir(parents=True)
for name in "homes", "files":  # A shared disk's fsyncs can take seconds, which is no fault of the run.
    (ROOT / name).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", name, ROOT / name], check=True)
record = Record(ROOT / "record.jsonl")
cluster = Cluster(ROOT, record, options.log)
cluster.hosts, cluster.under = options.hosts, "" if options.whole_disk else "data"
stopping, labels, commands = threading.Event(), itertools.count(1), itertools.count(1)
people, groups, threads = {}, {}, []


def digest(data):
    return hashlib.sha256(data if isinstance(data, bytes) else data.encode()).hexdigest()[:12]


def brief(line, at):
    """A line of output, with digests in place of its text and its file."""
    try:
        line = json.loads(line)
    except ValueError:
        return {
            "type": "not json",
            "raw": line[:200].decode(errors="replace"),
            "cut": not line.endswith(b"\n"),
            "at": at,
        }
    if isinstance(line.get("text"), str) and "row" in line:
        line["tag"], line["text"] = line["text"].partition(" ")[0][:24], digest(line["text"])
    if line.get("path"):
        try:
            line["data"] = digest(Path(line["path"]).read_bytes())
        except OSError as error:
            line["data"] = f"unreadable: {error.strerror}"
    return {**{key: value for key, value in line.items() if value is not None and value is not False}, "at": at}


class Pipe:
    """A command's output. Any thread may take what has been written, so a starved reader dates no line too late.
    `noticed` is when the command's own thread got to the line."""

    def __init__(self, out):
        self.outlet, self.inlet = os.pipe()
        os.set_blocking(self.outlet, False)
        self.out, self.lock, self.rest, self.lines, self.is_over = out, threading.Lock(), b"", [], False

    def drain(self):
        with self.lock, suppress(BlockingIOError):
            while not self.is_over:
                more = os.read(self.outlet, 1 << 16)
                *whole, self.rest = (self.rest + more).split(b"\n")
                self.lines += [(line + b"\n", now()) for line in whole]
                if not more:
                    self.lines += [(self.rest, now())] * bool(self.rest)
                    self.is_over = True

    def read_all(self):
        poll = select.poll()
        poll.register(self.outlet, select.POLLIN)
        while not self.is_over or len(self.out) < len(self.lines):
            poll.poll(50)
            self.drain()
            for line, at in self.lines[len(self.out) :]:
                self.out.append({**brief(line, at), **({"noticed": now()} if now() - at > 0.2 else {})})
        os.close(self.outlet)


class Letter:
    def __init__(self, draw, to, label=None, small=False):
        self.to, self.tag, self.saved, self.cancelled = to, f"m{next(labels)}", False, False
        self.label = label or (self.tag if draw.random() < 0.8 else None)
        kind = "text" if small else draw.choices(["text", "edge", "long", "file"], [84, 4, 4, 8])[0]
        length = {"edge": draw.randrange(7900, 8100), "long": draw.randrange(12_000, 90_000)}.get(
            kind, draw.randrange(300)
        )
        self.text = f"{self.tag} " + "".join(
            draw.choices('abcdefghijklmnopqrstuvwxyz0123456789 "\n' + "é水" * (kind == "text"), k=length)
        )
        size = draw.choice(
            [1, 500, 7_900, 9_000, 32_768, 70_000, 70_000, 200_000, 200_000, draw.randrange(options.file_bytes)]
        )
        self.file = b"DATA" + draw.randbytes(size) if kind == "file" else b""
        self.flags = ["--urgent"] * (draw.random() < 0.06) + ["--no-compress"] * (
            kind == "edge" or draw.random() < 0.05
        )

    def describe(self):
        return {
            "to": self.to,
            "tag": self.tag,
            "label": self.label,
            "text": digest(self.text),
            "urgent": "--urgent" in self.flags,
            "data": digest(self.file) if self.file else None,
            "bytes": len(self.text.encode()) + len(self.file),
        }


class Person:
    def __init__(self, name):
        self.name, self.devices, self.letters, self.address, self.phrase = name, [], [], None, ""


class Device:
    def __init__(self, person, suffix, habit, link=0, drops=False, low_data=False, machine=None):
        self.person, self.name, self.habit, self.drops, self.low_data = (
            person,
            f"{person.name}.{suffix}",
            habit,
            drops,
            low_data,
        )
        self.home, self.link, self.awake = ROOT / "homes" / self.name, link, threading.Event()
        self.awake.set()
        self.machine = machine or (new_machine() if link else ROUTER)
        if link:
            self.machine.limit(link)
        draw, self.env = random.Random(f"{options.seed} {self.name} far"), None
        if not link and habit != "restored" and draw.random() < options.far:
            self.env, link = {**os.environ, **SlowLink(draw.choice([0.05, 0.15, 0.3]), 1_000_000).env}, 1_000_000
        self.rows, self.mine, self.running, self.pipes = [], {}, set(), set()
        made = self("restore" if person.phrase else "init", "--invite", cluster.invite, stdin=person.phrase)
        assert made["code"] == 0, made
        if not person.phrase:
            person.address, person.phrase = (
                self("address")["out"][0]["address"],
                self("phrase", keep=False)["out"][0]["phrase"],
            )
        if low_data:
            self("low-data", "on")
        record(
            "device",
            device=self.name,
            person=person.name,
            address=person.address,
            habit=habit,
            link=link,
            drops=drops,
            low_data=low_data,
        )
        person.devices.append(self)

    def befriend(self, others):
        for other in others:
            if other is not self.person:
                self("contact", "add", other.name, other.address, keep=False)

    def __call__(self, *words, stdin="", end=None, keep=True, **about):
        """Runs one command. `end` is (seconds, signal), for one that is interrupted."""
        self.awake.wait()
        words, began, out, err, ended_by = list(map(str, words)), now(), [], [], []
        pipe = Pipe(out)
        self.pipes.add(pipe)
        process = subprocess.Popen(
            [*self.machine.enter, PROGRAM, "--json", "--home", self.home, *words],
            stdin=subprocess.PIPE,
            stdout=pipe.inlet,
            stderr=subprocess.PIPE,
            env=self.env,
        )
        os.close(pipe.inlet)
        done = threading.Event()
        self.running.add(process)

        def interrupt():
            deadline = now() + (end[0] if end else 240)
            while not done.wait(min(0.5, max(0, deadline - now()))):
                if now() >= deadline or "--follow" in words and finishing.is_set():
                    how = (end[1] if now() >= deadline else SIGTERM) if end else SIGKILL
                    ended_by.append((how.name if end else "HUNG", now()))
                    process.send_signal(how)
                    if not done.wait(20):
                        ended_by[0] = ("HUNG", now())
                        process.kill()
                    return

        def errors():
            try:
                process.stdin.write(stdin.encode())
                process.stdin.close()
            except OSError:
                pass
            err.extend(brief(line, now()) for line in process.stderr)

        helpers = [threading.Thread(target=work) for work in (interrupt, errors)]
        for helper in helpers:
            helper.start()
        pipe.read_all()
        code = process.wait()
        self.pipes.discard(pipe)
        if words[0] == "fetch":  # What another fetch has printed by now must not be dated later.
            [other.drain() for other in list(self.pipes)]
        ended = now()
        done.set()
        self.running.discard(process)
        for helper in helpers:
            helper.join()
        process.stderr.close()
        result = dict(
            n=next(commands),
            device=self.name,
            words=words,
            t0=began,
            t1=ended,
            code=code,
            out=out,
            err=err,
            signal=ended_by[0] if ended_by else None,
            **about,
        )
        if keep:
            record("command", **result)
        if words[0] == "fetch":
            self.rows += [line["row"] for line in out if line["type"] == "message"]
        return result

    def send(self, letter, *how, end=None, **about):
        words = ["send", people[letter.to].address if letter.to in people else letter.to, "-", *letter.flags, *how]
        words += ["--id", letter.label] if letter.label else []
        folder = ROOT / "files" / str(next(commands))
        if letter.file:
            folder.mkdir(parents=True)
            (folder / f"{letter.tag}.bin").write_bytes(letter.file)
            words += ["--file", folder / f"{letter.tag}.bin"]
        result = self(*words, stdin=letter.text, end=end, letter=letter.describe(), **about)
        shutil.rmtree(folder, ignore_errors=True)
        if result["out"] and letter.label:
            self.mine.setdefault((letter.to, letter.label), letter)
        return result

    def act(self, draw):
        acts = {
            "send": 60,
            "post": 14,
            "burst": 3,
            "resend": 8,
            "twin": 6,
            "reuse": 2,
            "changed": 1.5,
            "rival": 4,
            "cancel": 4,
            "sync": 3,
            "outbox": 2,
            "status": 1,
            "drop": 4 * self.drops,
            "save": 8 * self.low_data,
            "delete": 1,
            "history": 1,
        }
        acts = {act: weight for act, weight in acts.items() if act not in WITHOUT}
        act = draw.choices(list(acts), list(acts.values()))[0]
        how = draw.choices(
            [
                ["--wait", "--timeout", 3],
                ["--wait", "--timeout", 10],
                [],
                ["--timeout", 0],
                ["--wait", "--timeout", 0.3],
            ],
            [50, 10, 15, 15, 10],
        )[0]
        end = (
            (draw.uniform(0.005, 0.12), draw.choice([SIGKILL, SIGINT, SIGTERM]))
            if draw.random() < 0.04 and "interrupt" not in WITHOUT
            else None
        )
        names = list(people)
        to = draw.choices(names, [1 / (rank + 1.5) for rank in range(len(names))])[0]
        mine = [name for name, group in groups.items() if self.person.name in group["ever"]]
        if act == "post" and mine or act in ("burst", "cancel") and mine and draw.random() < 0.3:
            to = draw.choice(mine)
        if act in ("send", "post"):
            letter = Letter(draw, to)
            sent = self.send(letter, *how, end=end)
            if letter.label and sent["out"]:
                self.person.letters.append(letter)
                letter.saved = sent["out"][0]["state"] == "saved"
        elif act == "burst":
            for _ in range(draw.randrange(3, 12)):
                self.send(Letter(draw, to), "--timeout", 0)
        elif act == "resend" and self.mine:
            letter = draw.choice(list(self.mine.values())[-12:])
            if not (letter.cancelled and "revive" in WITHOUT):
                self.send(letter, *how, end=end)
        elif act == "twin" and self.person.letters:
            letter = draw.choice(self.person.letters[-12:])
            self.send(self.mine.get((letter.to, letter.label), letter), *how, end=end)
        elif act == "reuse" and self.mine:
            first = draw.choice(list(self.mine.values()))
            self.send(Letter(draw, first.to, first.label), *how, reuse=True)
        elif act == "changed" and self.person.letters:
            first = draw.choice(self.person.letters)
            if first.saved:
                self.send(
                    Letter(draw, first.to, first.label, small=first.describe()["bytes"] < 7000 and draw.random() < 0.7),
                    *how,
                )
        elif act == "rival":
            first = Letter(draw, to)
            first.label = first.tag
            second = Letter(draw, to, first.label)
            each(
                lambda pair: pair[0].send(pair[1], *how),
                zip(draw.sample(self.person.devices, len(self.person.devices)), [first, second], strict=False),
            )
        elif act == "cancel":
            letter = Letter(draw, to)
            letter.cancelled = True
            sent = self.send(letter, *draw.choice([["--timeout", 0], ["--wait", "--timeout", 1], ["--timeout", 0.03]]))
            if sent["out"] and sent["out"][0]["state"] != "saved":
                time.sleep(draw.choice([0, 0, 0.03, 0.3]))
                self("cancel", sent["out"][0]["row"])
        elif act in ("sync", "drop"):
            self(act, "--timeout", 5, end=end)
        elif act in ("outbox", "status"):
            self(act)
        elif act == "history":
            self("history", to, "--limit", 30)
        elif act == "save":
            for line in self("history", "--waiting")["out"][:3]:
                self("save", line["row"], "--timeout", 5, end=end)
        elif act == "delete" and self.rows:
            self("delete", self.rows.pop(draw.randrange(len(self.rows))))

    def poll(self, draw):
        end = (
            (draw.uniform(0.005, 0.15), draw.choice([SIGKILL, SIGINT, SIGTERM]))
            if draw.random() < 0.06 and "interrupt" not in WITHOUT
            else None
        )
        self("fetch", "--timeout", draw.choice([2, 5]), end=end)

    def follow(self, draw):
        how = SIGTERM if "interrupt" in WITHOUT else draw.choice([SIGKILL, SIGINT, SIGTERM])
        self("fetch", "--follow", end=(1e6, SIGTERM) if self.habit == "follower" else (draw.uniform(2, 40), how))

    def wake(self, draw):
        """Comes back to a backlog with several commands at once, some of them cut short."""

        def one(number):
            own = random.Random(draw.random() + number)
            time.sleep(own.choice([0, 0, 0.01, 0.05, 0.3]))
            end = (
                (own.uniform(0.03, 0.6), own.choice([SIGINT, SIGKILL]))
                if own.random() < 0.3 and "interrupt" not in WITHOUT
                else None
            )
            what = own.choice(
                ["fetch", "fetch", "sync", "follow", "act"]
                if self.habit != "visitor"
                else ["fetch", "fetch", "sync", "follow"]
            )
            if what == "act":
                self.act(own)
            elif what == "follow":
                self("fetch", "--follow", end=(own.uniform(0.1, 6), SIGINT))
            else:
                self(what, "--timeout", 8, end=end)

        for _ in range(2):
            each(one, range(1 if "together" in WITHOUT else draw.choice([1, 2, 2, 3])))

    def freeze(self, draw):
        """Ctrl-Z, and `fg` a little later."""
        began, running = now(), list(self.running)
        if running:
            process = draw.choice(running)
            process.send_signal(SIGSTOP)
            time.sleep(draw.uniform(0.2, 8))
            process.send_signal(SIGCONT)
            record("link", device=self.name, what="frozen", t0=began, t1=now())

    def nap(self, draw):
        """The whole device stands still, at a moment when a command runs."""
        while not self.running and not stopping.wait(0.01):
            pass
        time.sleep(draw.uniform(0, 0.1))
        self.awake.clear()
        began, stopped = now(), [process.pid for process in list(self.running)]
        with socket.socket(socket.AF_UNIX) as line:
            if not line.connect_ex(str(self.home / "owner.socket")):
                stopped.append(struct.unpack("3i", line.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0])
        for how in SIGSTOP, SIGCONT:
            for process in stopped:
                with suppress(ProcessLookupError):
                    os.kill(process, how)
            time.sleep(draw.choice([2, 5, 10, 15]) * (how == SIGSTOP))
        self.awake.set()
        record("link", device=self.name, what="frozen", t0=began, t1=now())

    def begin(self):
        draw = random.Random(f"{options.seed} {self.name}")
        if "naps" in options.also:
            repeat(f"{self.name} naps", 10, self.nap)
        gap = draw.choice([0.6, 1, 2, 4]) / options.pace
        if self.habit != "away":
            repeat(f"{self.name} acts", gap, self.act)
        if self.habit == "mixed":
            repeat(f"{self.name} acts too", gap * 2, self.act)
        if self.habit in ("poller", "mixed"):
            repeat(f"{self.name} polls", 2.5, self.poll)
        if self.habit == "away":
            repeat(f"{self.name} wakes", 25, self.wake)
        if self.habit == "mixed" and "freeze" not in WITHOUT:
            repeat(f"{self.name} freezes", 60, self.freeze)
        if self.habit in ("follower", "mixed"):
            repeat(f"{self.name} follows", 0.1 if self.habit == "follower" else 4, self.follow)

    def flaky(self, draw):
        what = draw.choice(["down", "deaf", "mute", "loss", "udp"])
        relays = [node.machine for node in cluster.of("relay")]
        drops = {
            "down": both_ways([self.machine], relays),
            "deaf": one_way(relays, [self.machine]),
            "mute": one_way([self.machine], relays),
            "loss": [(self.machine, "numgen random mod 100 < 15")],
            "udp": [(self.machine, "ip protocol udp")],
        }[what]
        began = now()
        with dropping(drops):
            stopping.wait(draw.uniform(1, 12))
        record("link", device=self.name, what=what, t0=began, t1=now())


finishing = threading.Event()


def guarded(work, *arguments):
    try:
        work(*arguments)
    except Exception:
        record("harness", error=traceback.format_exc())
        traceback.print_exc()


def repeat(name, gap, step):
    def loop():
        draw = random.Random(f"{options.seed} {name}")
        while not stopping.wait(draw.uniform(0, 2 * gap)):
            guarded(step, draw)

    threads.append(threading.Thread(target=loop))
    threads[-1].start()


def each(act, things, at_once=6):
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(act, things))


def visit(machine, draw):
    """A device that is restored from the phrase in mid-run, catches up, and is thrown away."""
    person = people[draw.choice(list(people))]
    device = Device(
        person,
        f"v{next(labels)}",
        "visitor",
        draw.choice([400_000, 3_000_000, 20_000_000]),
        low_data=draw.random() < 0.7,
        machine=machine,
    )
    person.devices.remove(device)
    device.befriend(group["admin"].person for group in groups.values())
    device.wake(draw)
    device("fetch", "--timeout", 10)
    device("status")
    shutil.rmtree(device.home)


def vouch():
    """After a loss, posts wait for this."""
    for name, group in groups.items():
        group["admin"]("sync", "--timeout", 5)
        group["admin"]("group", "vouch", name)
        group["admin"]("group", "join", name)
        group["admin"]("sync", "--timeout", 5)


def confirm_posts(device):
    """Those that a removal refused are held once their author is back, and later ones wait behind them."""
    device("sync", "--timeout", 20)
    for name, group in groups.items():
        if group["changes"] and device is not group["admin"] and device.person.name in group["members"]:
            device("group", "confirm", name)


def watch(draw):
    """An operator who looks at the status in the middle of faults, from a folder of their own."""
    folder = ROOT / "watcher"
    folder.mkdir(exist_ok=True)
    for name in "operator.key", "network.toml":
        shutil.copy(ROOT / name, folder)
    began, (code, lines) = now(), cluster.operate("network", "status", "--dir", folder, "--timeout", "12s", keep=False)
    record("status", t0=began, t1=now(), code=code, out=lines, alarm=(folder / "restore-seen").exists())


samples = []


def sample_disks(draw):
    """Notes a few bytes of some stored items, and looks for them on every disk after twice the retention."""
    files = {}
    for node in cluster.of("storage"):
        # Unlike `glob`, this goes on if a node removes a folder meanwhile.
        for path in (Path(folder, name) for folder, _, names in os.walk(node.folder / "data") for name in names):
            with suppress(OSError):
                if "set-aside" not in path.parts and path.suffix in (".segment", ".heads"):
                    files[path] = path.read_bytes()
    segments = [path for path in files if path.suffix == ".segment"]
    for path in draw.sample(segments, min(len(segments), 10)):
        content, place, last = files[path], 0, None
        while place + 30 <= len(content):
            length = int.from_bytes(content[place + 22 : place + 26], "little")
            body = content[place + 30 : place + 30 + length]
            if content[place + 4] == ord("E") and len(body) == length > 250 and body[:2] == b"\2\0":
                last = body[2:90]  # Its mailbox, number and tag, which a resend does not share.
            place += 30 + length
        samples.extend([(now(), last)] * bool(last))
    for seen, piece in [one for one in samples if now() - one[0] > 2 * options.retention]:
        found = [str(path.relative_to(ROOT)) for path, content in files.items() if piece in content]
        record("remains", seen=seen, found=found[:8])
        if not found:
            samples.remove((seen, piece))


def spellings(address):
    """Pieces of the key in an address, as a log might print them."""
    bits = "".join(f"{'qpzry9x8gf2tvdw0s3jn54khce6mua7l'.index(letter):05b}" for letter in address[3:])
    data = bytes(int(bits[at : at + 8], 2) for at in range(0, len(bits) - 7, 8))
    return [form for at in (1, 5, 10) for form in (data[at : at + 6].hex(), str(list(data[at : at + 5]))[1:-1])]


def tidy(draw):
    for path in ROOT.glob("homes/*/downloads/*"):
        with suppress(OSError):
            if time.time() - path.stat().st_mtime > 40:
                path.unlink()


def change_members(draw):
    """One admin's device changes a group, one change at a time."""
    name = draw.choice([name for name, group in groups.items() if group["changes"]])
    group, who = groups[name], draw.choice(list(people))
    if who == group["admin"].person.name:
        return
    verb, began = "remove" if who in group["members"] else "add", now()
    group["ever"].add(who)
    done = group["admin"]("group", verb, name, people[who].address, "--wait", "--timeout", 10)
    in_force = done["code"] == 0
    while not in_force:
        group["admin"]("sync", "--timeout", 5)
        listed = {line.get("address") for line in group["admin"]("group", "members", name)["out"]}
        in_force = (people[who].address in listed) == (verb == "add")
        if now() - began > 400:
            record("stuck", what=f"{verb} {who} in {name} never came into force")
            break
        time.sleep(0 if in_force else 1)
    group["members"] ^= {who}
    # Somebody whose full mailbox refused the invitation may never hear of it.
    is_told = (
        people[who].address not in sum((line.get("uninvited", []) for line in done["out"]), []) or not options.quota
    )
    # Full disks refuse it too, and it is then saved later.
    while not options.quota and any(
        people[who].address in line.get("people", [])
        for line in group["admin"]("outbox")["out"]
        if line.get("kind") == "invitations" and line["group"] == name
    ):
        if now() - began > 400:
            record("stuck", what=f"{who} was never invited to {name}")
            break
        time.sleep(0.5)
        group["admin"]("sync", "--timeout", 5)
    record("member", group=name, person=who, verb=verb, t0=began, t1=now() if is_told else 1e9)


class Faults:
    """Rounds of overlapping faults. A round has at most two bad disks, and the next begins only once all is settled."""

    def __init__(self):
        self.draw, self.lock, self.busy, self.bad = random.Random(options.seed), threading.Lock(), set(), 0

    @contextmanager
    def taking(self, what, nodes, count, bad=False):
        count = min(count, 2) if options.single and what != "below_three" else count
        with self.lock:
            free = [node for node in nodes if node not in self.busy and node.process]
            taken = self.draw.sample(free, min(count, len(free), 2 - self.bad if bad else count))
            self.bad += len(taken) * bad
            self.busy |= set(taken)
        began = now()
        print(f"{began:7.1f} {what} {[node.name for node in taken]}", flush=True)
        try:
            yield taken
        finally:
            record("fault", what=what, nodes=[node.name for node in taken], t0=began, t1=now())
            with self.lock:
                self.busy -= set(taken)

    def hold(self):
        time.sleep(self.draw.choice(options.long if options.single else [0.2, 1, 2, 4, 7, 12, *options.long]))

    def some(self, what, bad=False):
        return self.taking(what, self.target, self.draw.choice([1, 2, 2]), bad)

    def bounce(self, nodes, how=SIGKILL, reboot=False, meanwhile=lambda node: None):
        each(lambda node: node.stop(how), nodes, 40)
        for node in nodes:
            meanwhile(node)
            if reboot:
                shutil.rmtree(node.runtime, ignore_errors=True)
        self.hold()
        for node in nodes:
            node.start()

    def freeze(self, nodes):
        [node.signal(SIGSTOP) for node in nodes]
        self.hold()
        [node.signal(SIGCONT) for node in nodes]

    def sever(self, nodes):
        these = [node.machine for node in nodes]
        rest = self.draw.choice(
            [
                cluster.nodes,
                cluster.nodes,
                cluster.of("storage"),
                cluster.of("relay"),
                self.draw.sample(cluster.nodes, 14),
            ]
        )
        those = [node.machine for node in rest if node not in nodes] + [ROUTER] * (self.draw.random() < 0.5)
        with dropping(self.draw.choice([both_ways(these, those), one_way(these, those), one_way(those, these)])):
            self.hold()

    def kill(self):
        with self.some("kill") as nodes:
            self.bounce(nodes)

    def term(self):
        with self.some("term") as nodes:
            self.bounce(nodes, SIGTERM, self.draw.random() < 0.3)

    def reboot(self):
        with self.some("reboot") as nodes:
            self.bounce(nodes, reboot=True)

    def pause(self):
        with self.some("pause") as nodes:
            self.freeze(nodes)

    def cut(self):
        with self.some("cut") as nodes:
            self.sever(nodes)

    def partition(self):
        """Each member is deaf to some of the others, and that changes a few times."""
        with self.taking("partition", [], 0):
            for _ in range(self.draw.randrange(1, 5)):
                deaf = [
                    one_way([o.machine for o in self.target if o is not n and self.draw.random() < 0.35], [n.machine])
                    for n in self.target
                ]
                with dropping(sum(deaf, [])):
                    time.sleep(self.draw.uniform(0.5, 4))

    def lossy(self):
        with self.taking("lossy", cluster.nodes, 6) as nodes:
            with dropping(
                [(node.machine, f"numgen random mod 100 < {self.draw.choice([5, 20, 40])}") for node in nodes]
            ):
                self.hold()

    def disk(self):
        def spoil(node):
            shutil.rmtree(node.folder / "data", ignore_errors=True)
            is_old = (node.folder / "old").exists() and self.draw.random() < 0.65
            if is_old:
                subprocess.run(["cp", "-a", "old", "data"], cwd=node.folder, check=True)
            record("disk", node=node.name, old=is_old)

        with self.some("disk", bad=True) as nodes:
            self.bounce(nodes, self.draw.choice([SIGKILL, SIGTERM]), self.draw.random() < 0.5, spoil)

    def other(self, role, count):
        with self.taking(role, cluster.of(role), count) as nodes:
            self.draw.choice([self.bounce, self.freeze, self.sever, lambda nodes: self.bounce(nodes, SIGTERM)])(nodes)

    def relay(self):
        self.other("relay", self.draw.choice([1, 2, 3]))

    def directory(self):
        self.other("directory", self.draw.choice([1, 2, 3]))

    def power_cut(self):
        with self.taking("power_cut", self.target, 7) as nodes:
            self.bounce(nodes, reboot=True)

    def below_three(self):
        """Runs alone. Every swarm is left with two running members."""
        with self.taking(
            "below_three", [node for swarm in cluster.swarms() for node in self.draw.sample(swarm, len(swarm) - 2)], 99
        ) as nodes:
            killed = [node for node in nodes if self.draw.random() < 0.5]
            [node.stop() if node in killed else node.signal(SIGSTOP) for node in nodes]
            time.sleep(0.05)
            began = now()
            time.sleep(self.draw.uniform(4, 9))
            record("no_quorum", t0=began, t1=now())
            [node.start() if node in killed else node.signal(SIGCONT) for node in nodes]

    def grow(self):
        count = min(self.draw.choice([1, 2, 5]), 21 - len(cluster.of("storage")))
        if count > 0:
            with self.taking("grow", [], 0):
                cluster.enrol([Node(cluster, "storage") for _ in range(count)], "admit")

    def shrink(self):
        staying = [node for node in cluster.of("storage") if node.id and not node.leaving]
        count = min(self.draw.choice([1, 2, 5]), len(staying) - 11)
        if count > 0:
            with self.taking("shrink", staying, count) as nodes:
                for node in nodes:
                    node.leaving = True
                began, words = now(), ["node", "retire", *(node.id for node in nodes if node.id)]
                retiring = subprocess.Popen(
                    [PROGRAM, *words], cwd=ROOT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
                )
            said = None
            while said is None:
                try:
                    said = retiring.communicate(timeout=30)[0]
                except subprocess.TimeoutExpired:
                    # Moves wait for a member that could not start on a failing disk, as in `errors`.
                    with self.lock:
                        [
                            node.start()
                            for node in staying
                            if node not in self.busy and not node.leaving and node.exited()
                        ]
            record("operator", words=words, t0=began, code=retiring.returncode, out=[], err=said[-600:])
            self.retirements.append((words, nodes, retiring.returncode))

    def lose(self):
        """A member dies, is declared lost, and comes back."""
        with self.taking("lose", self.target, 1, bad=True) as nodes:
            for node in nodes:
                node.stop()
                cluster.operate("node", "declare-lost", node.id)
                self.hold()
                node.start()

    def harm(self, node, pattern):
        """Flips, zeroes, cuts or deletes a few files."""
        files = [
            path for path in (node.folder / "data").glob(pattern) if path.is_file() and "set-aside" not in path.parts
        ]
        for path in self.draw.sample(files, min(len(files), self.draw.choice([1, 3, 10, 25]))):
            how = self.draw.choice(["flip", "flip", "flip", "zero", "zero", "tail", "cut", "delete"])
            with suppress(OSError), path.open("r+b") as file:
                size = path.stat().st_size
                at = self.draw.randrange(max(1, min(size, 1 << 20) if path.suffix == ".jnl" else size))
                at = {"zero": at - at % 4096, "tail": max(0, size - self.draw.randrange(1, 400))}.get(how, at)
                if how == "delete":
                    path.unlink()
                elif how == "cut":
                    file.truncate(at)
                else:
                    old = os.pread(file.fileno(), 4096 if how == "zero" else 1, at)
                    os.pwrite(
                        file.fileno(),
                        bytes(len(old)) if how == "zero" else bytes(byte ^ 1 << self.draw.randrange(8) for byte in old),
                        at,
                    )
                record("harm", node=node.name, file=str(path.relative_to(node.folder)), how=how, offset=at, size=size)

    def spoil(self, nodes, pattern):
        if self.draw.random() < 0.3:
            [self.harm(node, pattern) for node in nodes]
            self.hold()
            self.bounce(nodes, self.draw.choice([SIGKILL, SIGTERM])) if self.draw.random() < 0.5 else None
        else:
            self.bounce(
                nodes,
                self.draw.choice([SIGKILL, SIGTERM]),
                self.draw.random() < 0.3,
                partial(self.harm, pattern=pattern),
            )

    def damage(self):
        with self.some("damage", bad=True) as nodes:
            self.spoil(nodes, self.draw.choice(["**/*", "groups/**/*", "groups/**/*.segment"]))

    def index(self):
        """The index is disposable, so any number may be spoiled."""
        with self.taking("index", self.target, self.draw.choice([1, 2, 5])) as nodes:
            self.spoil(nodes, "index/**/*")

    def full(self):
        """Other faults may strike the same nodes meanwhile."""
        with self.taking("full", [], 0):
            nodes = self.draw.sample(self.target, self.draw.choice([1, 2, 3, 5])) + self.draw.sample(
                cluster.of("directory"), self.draw.choice([0, 0, 1, 3])
            )
            for node in nodes:
                left = self.draw.choice([0, 0, 8192, 200_000, 30 << 20, (64 << 20) + 100_000])
                limit = f"size={shutil.disk_usage(node.folder).used + left + 4096}"
                if self.draw.random() < 0.15:
                    facts = os.statvfs(node.folder)
                    limit = f"nr_inodes={facts.f_files - facts.f_ffree + 1}"
                subprocess.run(["mount", "-o", f"remount,{limit}", node.folder], capture_output=True)
                record("full", node=node.name, left=left, limit=limit)
            self.hold(), self.hold()
            for node in nodes:
                subprocess.run(["mount", "-o", "remount,size=2g,nr_inodes=100000", node.folder], check=True)

    @contextmanager
    def dialled(self, nodes, dial, values):
        for node in nodes:
            getattr(node.dials, dial)[:] = values()
            record("dials", node=node.name, dial=dial, values=list(getattr(node.dials, dial)))
        yield
        for node in nodes:
            getattr(node.dials, dial)[:] = [0] * 4

    def errors(self):
        with (
            self.some("errors", bad=True) as nodes,
            self.dialled(nodes, "fail", lambda: self.draw.choices([0, 0, 10, 100, 500, 1000], k=4)),
        ):
            self.hold()
            self.bounce(nodes, self.draw.choice([SIGKILL, SIGTERM])) if self.draw.random() < 0.4 else None
            self.hold()

    def slow(self):
        with self.taking("slow", [], 0):
            with self.dialled(
                self.draw.sample(self.target, self.draw.choice([1, 3, 5])),
                "slow",
                lambda: [self.draw.choice([0, 20_000]), 0, self.draw.choice([100_000, 1_500_000]), 0],
            ):
                self.hold(), self.hold()

    def hang(self):
        with self.some("hang") as nodes, self.dialled(nodes, "slow", lambda: [0, 0, 1, 0]):
            self.hold(), self.hold()

    def one_full(self):
        with self.taking("one_full", self.target, 1) as nodes:
            for node in nodes:
                subprocess.run(
                    ["mount", "-o", f"remount,size={shutil.disk_usage(node.folder).used + 4096}", node.folder],
                    capture_output=True,
                )
                self.hold(), self.hold()
                subprocess.run(["mount", "-o", "remount,size=2g", node.folder], check=True)

    def clone(self):
        """A copy of a running node's folder runs on another machine, while the original is paused, killed, cut off or left alone."""
        with self.taking("clone", self.target, 1, bad=True) as nodes:
            for node in nodes:
                machine, folder = new_machine(), ROOT / f"clone{next(labels)}"
                node.signal(SIGSTOP)
                subprocess.run(["cp", "-a", node.folder, folder])
                node.signal(SIGCONT)
                settings = (
                    (folder / "node.toml")
                    .read_text()
                    .replace(f"{node.machine.addresses[0]}:", f"{machine.addresses[0]}:")
                )
                (folder / "node.toml").write_text(settings.replace(str(node.runtime), f"/dev/shm/{folder.name}"))
                with open(f"{folder}.log", "w") as log:
                    twin = subprocess.Popen(
                        [*machine.enter, PROGRAM, "node", "run", "--dir", folder], stdout=log, stderr=log
                    )
                for _ in range(2):
                    self.draw.choice([self.bounce, self.freeze, self.sever, lambda _: self.hold()])(nodes)
                record("clone", node=node.name, code=twin.poll())
                twin.kill(), twin.wait()
                shutil.rmtree(folder)

    def directory_disk(self):
        """One a round: empty, old or damaged."""

        def spoil(node):
            how = self.draw.choice(["empty", "old", "old", "damaged"])
            if how == "damaged":
                return self.harm(node, "**/*")
            shutil.rmtree(node.folder / "data", ignore_errors=True)
            if how == "old" and (node.folder / "old").exists():
                subprocess.run(["cp", "-a", "old", "data"], cwd=node.folder, check=True)

        is_first, self.directory_spoiled = not self.directory_spoiled, True
        with self.taking("directory_disk", cluster.of("directory"), int(is_first)) as nodes:
            self.bounce(nodes, SIGKILL, self.draw.random() < 0.5, spoil)

    def files(self):
        """Nodes run out of file descriptors."""
        with self.taking("files", self.target, self.draw.choice([1, 2, 5])) as nodes:
            limits = {}
            for node in nodes:
                with suppress(OSError):
                    hard = resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE)[1]
                    limits[node.process.pid] = resource.prlimit(
                        node.process.pid,
                        resource.RLIMIT_NOFILE,
                        (max(3, len(os.listdir(f"/proc/{node.process.pid}/fd")) - self.draw.choice([0, 3, 30])), hard),
                    )
            self.hold()
            for pid, limit in limits.items():
                with suppress(OSError):
                    resource.prlimit(pid, resource.RLIMIT_NOFILE, limit)

    def blackout(self):
        """A power cut that loses what was not fsynced of each segment, with fsyncs slow enough for that to be much."""

        def forget(node):
            synced = dict(map(int, line.split()) for line in node.synced.read_text().splitlines())
            for path in node.folder.glob("data/groups/*/*.segment"):
                facts = path.stat()
                kept = synced.get(facts.st_ino, facts.st_size)
                if kept < facts.st_size:
                    os.truncate(path, self.draw.choice([kept, self.draw.randint(kept, facts.st_size)]))
                    record("unsynced", node=node.name, bytes=facts.st_size - path.stat().st_size)

        with self.taking("blackout", self.target, 7) as nodes:
            with self.dialled(nodes, "slow", lambda: [0, 0, 400_000, 0]):
                time.sleep(2)
                [node.signal(SIGSTOP) for node in nodes]
            self.bounce(nodes, reboot=True, meanwhile=forget)

    def snapshot(self):
        """Backs every node up as `whole`, one after another or all in one instant."""
        if "moving" in options.also:
            self.moves = threading.Thread(target=guarded, args=(self.draw.choice([self.grow, self.shrink]),))
            self.moves.start()
            time.sleep(self.draw.uniform(3, 7))
        nodes, began, together = self.keepers(), now(), self.draw.random() < 0.5
        [node.signal(SIGSTOP) for node in nodes if together]
        for node in nodes:
            shutil.rmtree(node.folder / "whole", ignore_errors=True)
            node.signal(SIGSTOP)
            subprocess.run(["cp", "-a", "data", "whole"], cwd=node.folder, check=True)
            # As an image of the disk, which keeps the time of birth by which a directory node knows a copy.
            subprocess.run(["ln", "-f", "data/progress", "whole"], cwd=node.folder, capture_output=True)
            node.signal(SIGSTOP if together else SIGCONT)
        [node.signal(SIGCONT) for node in nodes]
        time.sleep(self.draw.uniform(3, 12))
        self.moves.join() if "moving" in options.also else None
        return began

    def keepers(self):
        return [node for node in cluster.nodes if node.process]

    def set_back(self, node, empty=False):
        shutil.rmtree(node.folder / "data", ignore_errors=True)
        shutil.rmtree(node.folder / "old", ignore_errors=True)
        shutil.rmtree(node.runtime, ignore_errors=True)
        if not empty and (node.folder / "whole").exists():
            (node.folder / "whole").rename(node.folder / "data")

    def accept_losses(self):
        for row in cluster.operate("swarm", "list", keep=False)[1]:
            cluster.operate("network", "accept-loss", f"swarm{row['swarm']}", "--yes")

    def is_healthy(self):
        status = cluster.operate("network", "status", "--timeout", "4s", keep=False)[1]
        return any(row.get("verdict") in ("healthy", "degraded") for row in status)

    def loss(self):
        """Runs alone. Three or more of a swarm's disks are old or empty, and the operator accepts what is stranded."""
        since = self.snapshot()
        with self.taking("loss", self.target, 7) as nodes:
            count = self.draw.choice([3, len(nodes) - 1, len(nodes), len(nodes), len(nodes)])
            empty = [node for node in nodes[:count] if self.draw.random() < self.draw.choice([0, 0.4, 1])]
            is_wreck = "wreck" in options.also
            count, empty = (len(nodes) - 1, nodes[:-1]) if is_wreck else (count, empty)
            each(lambda node: node.stop(), nodes, 40)
            stopped = now()
            [self.set_back(node, node in empty) for node in nodes[:count]]
            self.flip_entries(nodes[-1]) if is_wreck else None
            self.hold()
            [node.start() for node in nodes]
            for attempt in range(25):
                time.sleep(3)
                self.accept_losses()
                if "shaky" in options.also and attempt < 4:
                    self.draw.choice([self.bounce, self.freeze, self.sever, partial(self.bounce, reboot=True)])(
                        self.draw.sample(nodes, self.draw.choice([1, 2, len(nodes)]))
                    )
                # In the first seconds after a start, a stranded shard is only said to have no leader.
                if self.is_healthy() and not time.sleep(5) and self.is_healthy():
                    break
            record(
                "loss",
                since=0 if len(empty) >= 3 else since,
                stopped=stopped,
                t1=now(),
                bad=count,
                empty=len(empty),
                of=len(nodes),
            )
        self.forget_backups()

    def flip_entries(self, node):
        """Flips a bit in some entries of each log, of whatever size or kind."""
        for path in node.folder.glob("data/groups/*/*.segment"):
            content, place, share = bytearray(path.read_bytes()), 0, self.draw.choice([0, 0.01, 0.05, 0.2])
            while place + 30 <= len(content):
                length = int.from_bytes(content[place + 22 : place + 26], "little")
                if content[place + 4] == ord("E") and length and self.draw.random() < share:
                    content[place + 30 + length // 2] ^= 1
                place += 30 + length
            path.write_bytes(content)

    def restore(self):
        """Runs alone. Every node goes back to its backup, and the operator starts a new history."""
        since = self.snapshot()
        with self.taking("restore", self.keepers(), 99) as nodes:
            each(lambda node: node.stop(), nodes, 40)
            stopped = now()
            [self.set_back(node) for node in nodes]
            [node.start() for node in nodes]
            self.hold()
            for _ in range(8):
                if cluster.operate("network", "new-history", "--yes")[0] == 0:
                    break
                time.sleep(2)
            for _ in range(10):
                if self.is_healthy():
                    break
                time.sleep(3)
                self.accept_losses()
            record("loss", since=since, stopped=stopped, t1=now(), whole=True)
        self.forget_backups()

    def forget_backups(self):
        threading.Timer(8, vouch).start()
        for node in cluster.nodes:
            shutil.rmtree(node.folder / "whole", ignore_errors=True)
            if "stale" not in options.also:
                shutil.rmtree(node.folder / "old", ignore_errors=True)

    def all_off(self):
        """Every node of every role loses power, and they come back one by one."""
        with self.taking("all_off", cluster.nodes, 99) as nodes:
            how = self.draw.choice([SIGKILL, SIGKILL, SIGTERM])
            each(lambda node: node.stop(how), nodes, 40)
            gap = self.draw.choice([0, 0.1, 0.4])
            for node in nodes:
                shutil.rmtree(node.runtime, ignore_errors=True)
                node.start()
                time.sleep(gap)

    def evict(self):
        """A member is evicted, running or not, and another is admitted."""
        with self.taking("evict", [node for node in self.target if not node.leaving], 1, bad=True) as nodes:
            cluster.enrol([Node(cluster, "storage")], "admit")
            for node in nodes:
                node.stop() if self.draw.random() < 0.4 else None
                for _ in range(20):
                    if cluster.operate("node", "evict", node.id, "--yes")[0] == 0:
                        break
                    time.sleep(2)
                self.hold()
                node.process and (node.process.kill(), node.process.wait())
                node.process = None
                cluster.nodes.remove(node)
                cluster.gone.append(node)
                shutil.rmtree(node.folder / "data", ignore_errors=True)

    def stutter(self):
        """Members run in short bursts, as on a machine that swaps."""
        with self.taking("stutter", self.target, self.draw.choice([1, 2, 3, 5])) as nodes:

            def limp(node):
                deadline, off = now() + self.draw.uniform(4, 14), self.draw.choice([0.5, 1.1, 1.4, 2.2])
                while now() < deadline:
                    node.signal(SIGSTOP)
                    time.sleep(off * self.draw.uniform(0.7, 1.3))
                    node.signal(SIGCONT)
                    time.sleep(self.draw.choice([0.002, 0.02, 0.2, 0.6]))

            each(limp, nodes, 40)

    def crash_loop(self):
        """Nodes are stopped again while they start, open their logs, or take their seats."""
        pool = self.draw.choice([self.target, self.target, cluster.of("directory"), cluster.of("relay")])
        with self.taking("crash_loop", pool, self.draw.choice([1, 2, 3, 5])) as nodes:

            def loop(node):
                for _ in range(self.draw.randrange(3, 14)):
                    node.stop(self.draw.choice([SIGKILL, SIGKILL, SIGTERM]))
                    if self.draw.random() < 0.25:
                        shutil.rmtree(node.runtime, ignore_errors=True)
                    node.start()
                    time.sleep(self.draw.choice([0.05, 0.1, 0.3, 0.8, 1.5]))

            each(loop, nodes, 40)

    def resets(self):
        """A firewall resets some of the connections that reach these nodes."""
        with self.taking("resets", self.target + cluster.of("relay"), self.draw.choice([2, 5, 12])) as nodes:
            rule = f"ip protocol tcp tcp flags != rst numgen random mod 1000 < {self.draw.choice([3, 20, 100])} reject with tcp reset\n meta mark 77"
            with dropping([(node.machine, rule) for node in nodes]):
                self.hold(), self.hold()

    def small_packets(self):
        """Large packets vanish on the way to these members, and small ones pass."""
        with self.some("small_packets") as nodes, dropping([(node.machine, "meta length > 1200") for node in nodes]):
            self.hold(), self.hold()

    def narrow(self):
        with self.some("narrow") as nodes:
            [node.machine.limit(self.draw.choice([20_000, 100_000])) for node in nodes]
            self.hold(), self.hold()
            [node.machine.unlimit() for node in nodes]

    def distant(self):
        """Other faults may strike the same nodes meanwhile."""
        nodes = self.draw.sample(self.target, self.draw.choice([1, 2, 5])) + self.draw.sample(cluster.nodes, 4)
        with self.taking("distant", [], 0), delaying({n.machine for n in nodes}, self.draw.choice([40, 150, 400])):
            self.hold(), self.hold(), self.hold()

    def far_members(self):
        with self.some("far_members") as nodes:
            with delaying([node.machine for node in nodes], self.draw.choice([500, 1100, 2500])):
                self.hold(), self.hold()

    def slow_members(self):
        """Reads and writes are made on the node's thread."""
        delays = partial(self.draw.choices, [0, 20_000, 300_000], k=4)
        with self.some("slow_members") as nodes, self.dialled(nodes, "slow", delays):
            self.hold(), self.hold()

    def unheard(self):
        """Running members cannot reach the directory, and are declared lost while they still serve."""
        with self.taking("unheard", self.target, self.draw.choice([1, 2]), bad=True) as nodes:
            with dropping(both_ways([n.machine for n in nodes], [n.machine for n in cluster.of("directory")])):
                for _ in range(4 * bool(nodes)):
                    time.sleep(2)
                    if cluster.operate("node", "declare-lost", *(node.id for node in nodes))[0] == 0:
                        break
                self.hold()

    def second_thoughts(self):
        """A retirement is cancelled in mid-move, a few times."""
        staying = [node for node in cluster.of("storage") if node.id and not node.leaving]
        with self.taking("second_thoughts", staying, self.draw.choice([1, 2, 5])) as nodes:
            for _ in range(self.draw.randrange(1, 4)):
                ids = [node.id for node in nodes]
                retiring = subprocess.Popen(
                    [PROGRAM, "node", "retire", *ids], cwd=ROOT, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
                )
                time.sleep(self.draw.uniform(1.5, 6))
                retiring.kill(), retiring.wait()
                for node in nodes:
                    while (code := cluster.operate("node", "retire", "--cancel", node.id)[0]) in (4, 5):
                        time.sleep(1)
                    node.leaving = node.leaving or code != 0
                time.sleep(self.draw.uniform(0, 3))

    def swap(self, role):
        old = self.draw.choice([node for node in cluster.of(role) if node.id and not node.leaving])
        with self.taking(f"swap_{role}", [old], 1) as nodes:
            for node in nodes:
                duty = ["--duty", node.duty.split("_")[0].split()[0].lower()] if node.duty else []
                cluster.enrol([Node(cluster, role)], "admit", *duty)
                time.sleep(self.draw.uniform(2, 6))
                node.leaving, words = True, ["node", "retire", node.id]
        for node in nodes:
            self.retirements.append((words, [node], cluster.operate(*words)[0]))

    def swap_relay(self):
        self.swap("relay")

    def swap_directory(self):
        self.swap("directory")

    def onion_keys(self):
        """Nodes come back without their onion keys and maps."""

        def spoil(node):
            for path in [
                *node.folder.glob("keys/onion-*"),
                *list(node.folder.glob("*/map")) * (self.draw.random() < 0.5),
            ]:
                path.unlink()

        with self.taking("onion_keys", self.target + cluster.of("relay"), self.draw.choice([1, 3, 6])) as nodes:
            self.bounce(nodes, meanwhile=spoil)

    def settings(self):
        with self.taking("settings", [], 0):
            days, pace = self.draw.choice([1, 14, 90]), self.draw.choice([200_000, 3_000_000])
            longer = [] if options.retention else ["--retention", f"{days}d", "--yes"]
            cluster.operate("network", "set", "--copy-bytes-per-second", pace, *longer)
            self.hold()
            cluster.operate("network", "set", "--copy-bytes-per-second", options.copy_pace)

    def clocks(self):
        """Wall clocks jump, and stay wrong through other faults."""
        pool = self.draw.choice([self.target, cluster.of("directory"), cluster.of("directory") + cluster.of("storage")])
        with self.taking("clocks", [], 0):
            nodes, same = self.draw.sample(pool, self.draw.choice([1, 2, len(pool)])), self.draw.random() < 0.5
            skews = [-400 * 86400, -86400, -7200, 7200, 20 * 86400, 500 * 86400]
            one = self.draw.choice(skews)
            for node in nodes:
                node.dials.skew = one if same else self.draw.choice(skews)
            record("clocks", skews={node.name: node.dials.skew for node in nodes})
            self.hold(), self.hold(), self.hold()
            for node in nodes:
                node.dials.skew = 0

    def relay_disk(self):
        """Two relays' disks hang, fail or fill. It needs --whole-disk."""
        with self.taking("relay_disk", cluster.of("relay"), 2) as nodes:
            how = self.draw.choice(["hang", "fail", "full"])
            record("relay_disk", how=how)
            if how == "full":
                for node in nodes:
                    limit = f"remount,size={shutil.disk_usage(node.folder).used}"
                    subprocess.run(["mount", "-o", limit, node.folder], capture_output=True)
                self.hold(), self.hold()
                [subprocess.run(["mount", "-o", "remount,size=2g", node.folder], check=True) for node in nodes]
            else:
                dial = ("slow", lambda: [0, 1, 1, 1]) if how == "hang" else ("fail", lambda: [0, 1000, 1000, 1000])
                with self.dialled(nodes, *dial):
                    self.hold(), self.hold()

    def dead_disk(self):
        """Two members' disks fail or hang in every write and fsync."""
        dial = self.draw.choice([("slow", lambda: [0, 1, 1, 1]), ("fail", lambda: [0, 1000, 1000, 1000])])
        with self.taking("dead_disk", self.target, 2, bad=True) as nodes, self.dialled(nodes, *dial):
            self.hold(), self.hold()

    def unplug(self):
        """Machines lose power, so that no connection is closed, and come back knowing none."""
        pool = self.draw.choice([self.target, cluster.of("relay"), cluster.of("directory"), cluster.nodes])
        with self.taking("unplug", pool, self.draw.choice([1, 2, 2, 5])) as nodes:
            others = [node.machine for node in cluster.nodes if node not in nodes] + [ROUTER]
            with dropping(both_ways([node.machine for node in nodes], others)):
                for node in nodes:
                    node.stop()
                    shutil.rmtree(node.runtime, ignore_errors=True)
                    subprocess.run([*node.machine.enter, "ss", "-K", "-t", "state", "connected"], capture_output=True)
                self.hold()
            [node.start() for node in nodes]

    def tiers(self):
        """Two whole tiers cannot reach each other."""
        relays = cluster.of("relay")
        middles = [node for node in relays if "middle" in (node.duty or "").lower()]
        rest = self.draw.choice([self.target, cluster.of("storage"), [node for node in relays if node not in middles]])
        with self.taking("tiers", [], 0):
            these, those = [node.machine for node in middles], [node.machine for node in rest]
            with dropping(self.draw.choice([both_ways(these, those), one_way(these, those), one_way(those, these)])):
                self.hold(), self.hold()

    def thin(self):
        """Mail is saved on a bare majority, and two of those then lose their disks as the others come back."""
        with self.taking("thin", self.target, 2, bad=True) as doomed:
            with self.taking("thin_cut", self.target, (len(self.target) - 1) // 2) as away:
                rest = [node.machine for node in cluster.nodes if node not in away]
                with dropping(both_ways([node.machine for node in away], rest)):
                    time.sleep(self.draw.uniform(2, 6))
                    [node.signal(SIGSTOP) for node in doomed]
                    [node.stop() for node in doomed]
                for node in doomed:
                    shutil.rmtree(node.folder / "data", ignore_errors=True)
                    if (node.folder / "old").exists() and self.draw.random() < 0.7:
                        subprocess.run(["cp", "-a", "old", "data"], cwd=node.folder, check=True)
                    if self.draw.random() < 0.5:
                        shutil.rmtree(node.runtime, ignore_errors=True)
                [node.start() for node in doomed]
            with self.taking("pause", [node for node in self.target if node not in away], 1) as last:
                self.freeze(last)

    def hosts(self):
        """Two whole hosts fail."""
        names = self.draw.sample(sorted({node.host for node in cluster.of("storage")}), 2)
        with self.taking("hosts", [node for node in cluster.of("storage") if node.host in names], 99) as nodes:
            self.draw.choice([self.bounce, self.freeze, partial(self.bounce, reboot=True)])(nodes)

    def kill_all(self):
        """Every member is killed at once, perhaps with slow fsyncs, and no machine reboots."""
        with self.taking("kill_all", self.target, 7) as nodes:
            with self.dialled(nodes, "slow", lambda: [0, 0, self.draw.choice([0, 600_000]), 0]):
                self.bounce(nodes, self.draw.choice([SIGKILL, SIGKILL, SIGTERM]))
                time.sleep(4)

    def suspend(self):
        """Every node stands still, and they wake one by one."""
        with self.taking("suspend", cluster.nodes, 99) as nodes:
            [node.signal(SIGSTOP) for node in nodes]
            self.hold()
            gap = self.draw.choice([0, 0.05, 0.3])
            for node in nodes:
                node.signal(SIGCONT)
                time.sleep(gap)

    def readdress(self):
        """Members come back on other ports, and their new cards are admitted."""
        with self.taking("readdress", [n for n in self.target if not n.leaving], self.draw.choice([1, 2, 5])) as nodes:

            def move(node):
                old, node.address = node.address, f"{node.machine.addresses[0]}:{7002 + next(labels) % 20000}"
                settings = node.folder / "node.toml"
                settings.write_text(settings.read_text().replace(f'"{old}"', f'"{node.address}"'))

            self.bounce(nodes, SIGTERM, meanwhile=move)
            cards = ROOT / f"cards{next(labels)}"
            said = "".join(cluster.must("config", "check", "--dir", node.folder) for node in nodes)
            cards.write_text("\n".join(word for word in said.split() if word.startswith("swarmpost-card-")))
            for _ in range(30 * bool(nodes)):
                if cluster.operate("network", "admit", cards)[0] == 0:
                    break
                time.sleep(2)

    def rolling(self):
        """Runs alone. The guide's rolling restart, of as many nodes at a time as `ok-to-stop` allows."""
        with self.taking("rolling", [], 0):
            for _ in range(4):
                nodes = self.draw.sample(self.target, 2) + self.draw.sample(cluster.nodes, 3)
                nodes = [node for node in dict.fromkeys(nodes) if node.id and node.process]
                while nodes and cluster.operate("node", "ok-to-stop", *(node.id for node in nodes))[0]:
                    nodes.pop()
                if nodes:
                    began, reboot = now(), self.draw.random() < 0.5
                    self.bounce(nodes, SIGTERM, reboot)
                    code = cluster.operate("node", "ready", *(node.id for node in nodes), "--wait", "40s")[0]
                    record("rolled", nodes=[node.name for node in nodes], reboot=reboot, t0=began, t1=now(), ready=code)

    def two_any(self):
        """Runs alone. Any two nodes die silently, mostly ones that share work."""
        relays = cluster.of("relay")
        duty = self.draw.choice(relays).duty
        pool = self.draw.choice(
            [[node for node in relays if node.duty == duty], relays, relays + self.target, self.target]
        )
        with self.taking("two_any", pool, 2) as nodes:
            others = [node.machine for node in cluster.nodes if node not in nodes] + [ROUTER]
            if self.draw.random() < 0.5:
                [node.signal(SIGSTOP) for node in nodes]
                time.sleep(10)
                [node.signal(SIGCONT) for node in nodes]
            else:
                with dropping(both_ways([node.machine for node in nodes], others)):
                    time.sleep(10)

    def back_up(self):
        for node in self.draw.sample(cluster.of("storage"), 4) + [self.draw.choice(cluster.of("directory"))]:
            shutil.rmtree(node.folder / "old", ignore_errors=True)
            node.signal(SIGSTOP)
            subprocess.run(["cp", "-a", "data", "old"], cwd=node.folder, check=True)
            node.signal(SIGCONT)

    def round(self):
        began, self.bad, self.retirements, self.directory_spoiled = now(), 0, [], False
        self.target = self.draw.choice(cluster.swarms())
        self.back_up()
        kinds = options.faults.split(",")
        lanes = [
            self.draw.choices(kinds, k=self.draw.choice([1, 2, 3]))
            for _ in range(self.draw.randint(1, options.at_once))
        ]
        lanes = (
            [lanes[0][:1]] if lanes[0][0] in ALONE else [[kind for kind in lane if kind not in ALONE] for lane in lanes]
        )

        lanes = [lanes[0][:1]] if options.single else lanes

        def run(lane):
            for kind in lane:
                time.sleep(self.draw.uniform(0, 2))
                guarded(getattr(self, kind))

        heads = cluster.of("directory") * options.headless
        how = self.draw.choice([SIGKILL, SIGSTOP]) if heads else None
        [node.stop() if how == SIGKILL else node.signal(SIGSTOP) for node in heads]
        each(run, lanes)
        time.sleep(6 * bool(heads))
        [node.start() if how == SIGKILL else node.signal(SIGCONT) for node in heads]
        for words, nodes, code in self.retirements:
            for _ in range(5):
                if code:
                    code = cluster.operate(*words)[0]
            for node in nodes if code else []:
                node.leaving = node.process is None or node.process.poll() == 0
        healed = now()
        is_settled = cluster.settle(90)
        record(
            "round",
            t0=began,
            healed=healed,
            t1=now(),
            lanes=lanes,
            load=os.getloadavg()[0],
            swarms=[[node.name for node in swarm] for swarm in cluster.swarms()] if is_settled else None,
        )
        print(
            f"{now():7.1f} settled: {is_settled} after {now() - healed:.1f} s; {[len(swarm) for swarm in cluster.swarms()]}",
            flush=True,
        )
        time.sleep(self.draw.choice([0, 2, 8]))
        return is_settled


def main():
    settings = [
        "--expect-nodes",
        options.expect_nodes,
        "--replace-after",
        options.replace_after,
        "--copy-bytes-per-second",
        options.copy_pace,
    ]
    settings += ["--retention", f"{options.retention}s"] * bool(options.retention) + [
        "--mailbox-bytes",
        options.quota,
    ] * bool(options.quota)
    cluster.found(options.directory, options.relays, options.storage, *settings)
    if options.wan:
        wan = delaying([node.machine for node in cluster.nodes], options.wan)
        wan.__enter__()
    record("options", **{key: str(value) if key == "folder" else value for key, value in vars(options).items()})
    draw = random.Random(options.seed)
    for number in range(options.people):
        person = people[f"p{number}"] = Person(f"p{number}")
        droppers = [1, 0, 0, 2, 0, 0][number % 6] * ("drop" not in WITHOUT)
        for index in range(3 if number % 3 == 0 else draw.choice([1, 2])):
            habit = draw.choice(["follower", "poller", "poller", "mixed", "mixed"] + ["away"] * (3 if index else 0))
            Device(
                person,
                "abc"[index],
                habit,
                draw.choice([0, 0, 0, 150_000, 1_000_000]) * ("links" not in WITHOUT),
                index < droppers,
                draw.random() < 0.15,
            )
    devices = [device for person in people.values() for device in person.devices]
    each(lambda device: device.befriend(people.values()), devices)
    for number, size in enumerate([options.people * 2 // 3, 5, 7] if "post" not in WITHOUT else []):
        members = draw.sample(list(people), min(size, options.people))
        admin = people[members[0]].devices[0]
        assert admin("group", "create", f"g{number}", *members[1:], "--wait")["code"] == 0
        groups[f"g{number}"] = {"admin": admin, "members": set(members), "ever": set(members), "changes": number == 2}
        record("group", group=f"g{number}", members=members)
    each(lambda device: device("sync"), devices)
    print(f"{now():7.1f} {len(cluster.nodes)} nodes, {len(devices)} devices", flush=True)
    for device in devices:
        device.begin()
        if device.link:
            repeat(f"{device.name} link", 25, device.flaky)
    repeat("tidy", 5, tidy)
    if options.retention and options.file_bytes < 2_000_000:
        repeat("samples", 10, sample_disks)
    if options.watch:
        repeat("watch", options.watch, watch)
    for number in range(2 * ("visit" not in WITHOUT)):
        repeat(f"visitor {number}", 4, partial(visit, new_machine()))
    if groups and "members" not in WITHOUT:
        repeat("members", 10, change_members)
    deadline, faults = now() + options.seconds, Faults()
    time.sleep(8)
    while now() < deadline:
        if options.faults == "none":
            time.sleep(1)
        elif not faults.round():
            break
    stopping.set()
    time.sleep(12)
    finishing.set()
    for thread in threads:
        thread.join()
    record("ending")
    if {"loss", "restore"} & set(options.faults.split(",")):
        vouch()
    each(confirm_posts, devices)
    for _ in range(2):
        each(lambda device: any(device("sync", "--timeout", 20, last=True)["code"] == 0 for _ in range(3)), devices)
    record("flushed")

    def read_all(device):
        device("low-data", "off")
        device("fetch", "--timeout", 30, last=True)
        device("fetch", "--timeout", 30, last=True)
        for words in ["outbox"], ["status"], ["history", "--waiting"], ["group", "list"]:
            device(*words, last=True)
        for name in [*(person.address for person in people.values()), *groups]:
            device("history", name, "--limit", 100000, last=True, whole=True)
        for name in groups:
            device("group", "members", name, last=True)
        shutil.rmtree(device.home / "downloads", ignore_errors=True)

    def restore(person):
        device = Device(person, "restored", "restored")
        device.befriend(people.values())
        read_all(device)

    each(read_all, devices)
    each(restore, list(people.values()))
    cluster.operate("check")
    for node in cluster.nodes:
        node.stop(SIGKILL)
    for node in cluster.nodes + cluster.gone:
        log = node.log.read_text(errors="replace")
        secrets = [WORKER_IP, *(person.address for person in people.values())]
        secrets += [f"{device.machine.addresses[0]}:" for device in devices if device.link]
        secrets += [form for person in people.values() for form in spellings(person.address)]
        record(
            "log",
            node=node.name,
            panics=[line for line in log.splitlines() if "panicked" in line][:3],
            leaks=[s for s in secrets if s in log],
        )
    record("end")


def run(main):
    try:
        main()
    except BaseException:
        traceback.print_exc()
        os._exit(2)
    os._exit(0)


if __name__ == "__main__":
    run(main)
