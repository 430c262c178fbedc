"""Networks with sites and the default shards, and a steady load whose every send and arrival is recorded."""

from fault_kit import Machine

import collections
import contextlib
import json
import shutil
import signal
import subprocess
import threading
import time

import made_up
import rig
from local_network import NET, Worker, each, need, within
from rig import noise, op, run, say, spawn


def machines(letter, role, numbers, sites="", disk=None, hosts=()):
    made = []
    for place, number in enumerate(numbers):
        site = sites[place % len(sites)] if sites else None
        host = hosts[place % len(hosts)] if hosts else f"{letter}{number}"
        # For `node init`, which `Machine` runs.
        rig.run = lambda *words, **how: run(*words[:7], host, *words[8:], *["--site", site] * bool(site), **how)
        made.append(Machine(f"{letter}{number}", role, disk))
        rig.run, made[-1].site, made[-1].host = run, site, host
    return made


def found(storage=5, relays=6, sites="", expect=480, settings=(), disk=None):
    """480 is the default, and makes 960 shards."""
    groups = [
        machines("d", "directory", range(1, 4), sites),
        machines("r", "relay", range(1, relays + 1), sites),
        machines("s", "storage", range(1, storage + 1), sites, disk),
    ]
    everyone = sum(groups, [])
    NET.mkdir()
    run("network", "init", *(machine.folder for machine in everyone), "--expect-nodes", expect, *settings).must()
    for machine in everyone:
        shutil.copy(NET / "network.toml", machine.folder)
        machine.start()
    need(
        within(120, lambda: run("network", "status", "--wait", "5s").code == 0 or disk and run("check").code == 0),
        "the network never served",
    )
    (NET / "invite").write_text(run("network", "invite").must().out)
    return groups


def join(new):
    for machine in new:
        machine.start()
    op("network", "admit", *(machine.folder for machine in new)).must()
    return new


def power_off(some):
    for machine in some:
        machine.tell(signal.SIGKILL)
    for machine in some:
        machine.stop(signal.SIGKILL)
        machine.reboot()


def slow(some, fsyncs_a_second):
    for machine in some:
        machine.disk.sync_us, machine.disk.one_at_a_time = 1_000_000 // fsyncs_a_second, 1


def fill(count, size=100):
    """Mail for people who never connect, so that most shards hold some."""
    lines = "".join(json.dumps({"to": made_up.address(), "text": noise(size)}) + "\n" for _ in range(count))
    sender = Worker()
    is_saved = sender("send", "--json-lines", "--no-compress", "--wait", stdin=lines).code == 0
    need(is_saved or within(60, lambda: sender("sync").code == 0), "the first mail was not saved")


def swarms():
    return run("swarm", "list", "--json", "--timeout", "5s").lines("swarm")


class Load:
    """One connected sender writes to each of some connected readers, `gap` seconds apart."""

    def __init__(self, readers=40, gap=3):
        self.readers, self.sender, self.gap = each(lambda _: Worker(), range(readers)), Worker(), gap
        self.sent, self.saved, self.seen, self.other = {}, {}, collections.defaultdict(list), collections.Counter()
        self.order, self.is_on, self._rows, self._lines, self._since = collections.defaultdict(list), True, {}, [], 0
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        for number, reader in enumerate(self.readers):
            follower = spawn("--home", reader.home, "--json", "fetch", "--follow", **pipes)
            threading.Thread(target=self._read, args=(number, follower), daemon=True).start()
        self._sending = spawn(
            "--home",
            self.sender.home,
            "--json",
            "send",
            "--json-lines",
            "--wait",
            "--timeout",
            "20m",
            stdin=subprocess.PIPE,
            **pipes,
        )
        threading.Thread(target=self._states, daemon=True).start()
        threading.Thread(target=self._outbox, daemon=True).start()
        threading.Thread(target=self._write, daemon=True).start()
        need(within(30, lambda: len(self.order) == readers and self.saved), f"the load never flowed: {self.other}")

    def _read(self, number, follower):
        for line in map(json.loads, follower.stdout):
            if line["type"] == "message":
                self.seen[line["text"]].append(time.monotonic())
                self.order[number].append(int(line["text"].split()[1]))
            else:
                self.other[f"reader {line['type']}"] += 1

    def _states(self):
        for line in map(json.loads, self._sending.stdout):
            if line["type"] == "queued":
                self._rows[line["row"]] = self._lines[line["line"] - 1]
            else:
                self.other[f"sender {line['type']} {line.get('state', '')}"] += 1

    def _outbox(self):
        while True:
            queued, outbox = dict(self._rows), self.sender("outbox")
            waiting = {line["row"]: line["state"] for line in outbox.lines("message")}
            self.other.update(state for state in waiting.values() if state != "queued")
            for row in queued.keys() - waiting.keys() if outbox.code in (0, 3, 4) else ():
                self.saved[self._rows.pop(row)] = time.monotonic()
            time.sleep(0.5)

    def _write(self):
        turn = 0
        while self.is_on:
            turn += 1
            for number, reader in enumerate(self.readers):
                text = f"{number} {turn}"
                self._lines.append(text)
                self.sent[text] = time.monotonic()
                with contextlib.suppress(BrokenPipeError):
                    print(json.dumps({"to": reader.address, "text": text}), file=self._sending.stdin, flush=True)
                time.sleep(self.gap / len(self.readers))

    def waits(self):
        """The longest waits, for saving and from then for showing, that ended since the last call or still last."""
        now, since, self._since = time.monotonic(), self._since, time.monotonic()
        to_save = [
            (self.saved.get(text, now) - at, text)
            for text, at in list(self.sent.items())
            if self.saved.get(text, now) > since
        ]

        def shown(text):
            return (self.seen.get(text) or [now])[0]

        to_show = [(shown(text) - at, text) for text, at in list(self.saved.items()) if shown(text) > since]

        def late(waits):
            return len({text.split()[0] for wait, text in waits if wait > 5})

        return {
            "save": round(max(to_save, default=[0])[0], 1),
            "show": round(max(to_show, default=[0])[0], 1),
            "late": (late(to_save), late(to_show)),
        }

    def audit(self, patience=30):
        self.is_on = False
        within(
            patience,
            lambda: len(self.saved) == len(self.sent) and all(self.seen.get(text) for text in list(self.saved)),
        )
        return {
            "saved": len(self.saved),
            "unsaved": len(self.sent) - len(self.saved),
            "missing": sum(not self.seen.get(text) for text in self.saved),
            "doubled": sum(len(times) > 1 for times in self.seen.values()),
            "out of order": sum(turns != sorted(turns) for turns in self.order.values()),
        }


def watch(load, seconds, until=lambda status: False, every=8):
    """Shows the load's waits and the status, until `until` holds."""
    ends_at = time.monotonic() + seconds
    while time.monotonic() < ends_at:
        time.sleep(every)
        status = run("network", "status", "--timeout", "8s")
        layout = [(one["swarm"], len(one["members"]), one.get("shards")) for one in swarms()]
        say(
            load and load.waits(),
            layout,
            " | ".join(line for line in (status.out + status.err).splitlines() if "UDP" not in line)[:700],
        )
        if until(status):
            return True
    return False
