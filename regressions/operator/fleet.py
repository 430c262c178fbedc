"""A network that is set up as the operator's guide says, with `node init` and `network init`, of any release."""

import itertools
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import local_network as kit
from images import copy_image
from local_network import MEMORY, NET, PROGRAM, ROOT, SECONDS_MAX, Result

IP = f"127.{random.randrange(64, 127)}.{random.randrange(256)}.{random.randrange(1, 255)}"
BEGAN = time.monotonic()
_ports = itertools.count(random.randrange(10_000, 18_000), 2)


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, file=sys.stderr, flush=True)


def spawn(program, *words, env=None, **streams):
    env = {**os.environ, "SWARMPOST_OPERATOR": str(NET), **(env or {})}
    with kit._ending:
        kit._children.append(subprocess.Popen([program, *map(str, words)], env=env, text=True, **streams))
        return kit._children[-1]


def run(*words, program=PROGRAM, stdin=""):
    child = spawn(program, *words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    out, err = child.communicate(stdin)
    return Result(child.returncode, out, err)


def op(*words, program=PROGRAM):
    """An operator's command, with what it said."""
    result = run(*words, program=program)
    shown = " ".join(word.name if isinstance(word, Path) else str(word) for word in words)
    say(
        f"$ {shown} -> {result.code}:", " | ".join(line[:260] for line in (result.out + result.err).splitlines())[:1100]
    )
    return result


class Machine:
    """One node on a host of its own, with a runtime folder of its own."""

    def __init__(self, name, role, program=PROGRAM, host=None, site=None):
        self.site = site
        self.name, self.role, self.program, self.env = name, role, program, {}
        self.folder, self.runtime, self.process = ROOT / name, MEMORY / name, None
        port = next(_ports)
        self.address, self.metrics = f"{IP}:{port}", f"{IP}:{port + 1}"
        run(
            "node",
            "init",
            "--dir",
            self.folder,
            "--role",
            role,
            "--host",
            host or name,
            "--address",
            self.address,
            "--metrics",
            self.metrics,
            *(("--site", site) if site else ()),
            program=program,
        ).must()
        if (NET / "network.toml").exists():
            shutil.copy(NET / "network.toml", self.folder)

    def start(self, program=None):
        self.program = program or self.program
        self.runtime.mkdir(mode=0o700, exist_ok=True)
        with open(ROOT / f"{self.name}.log", "a") as log:
            self.process = spawn(
                self.program,
                "node",
                "run",
                "--dir",
                self.folder,
                stdout=log,
                stderr=log,
                env={**self.env, "RUNTIME_DIRECTORY": str(self.runtime)},
            )

    def running(self):
        return self.process is not None and self.process.poll() is None

    def stop(self, how=signal.SIGTERM):
        if self.running():
            self.process.send_signal(how)
        return self.process and self.process.wait()

    def switch_off(self, how=signal.SIGTERM):
        """With SIGKILL, a power cut."""
        self.stop(how)
        shutil.rmtree(self.runtime, ignore_errors=True)

    def back_up(self, label="backup", keys=False):
        """docs/operator/nodes.md: leave `keys/` out of backups."""
        copy_image(self.folder, ROOT / label / self.name, ignore=None if keys else shutil.ignore_patterns("keys"))

    def restore(self, label="backup", copy=shutil.copytree):
        self.switch_off(signal.SIGKILL)
        shutil.rmtree(self.folder)
        copy(ROOT / label / self.name, self.folder)

    def restore_image(self, label="backup"):
        self.restore(label, copy_image)

    def log(self):
        return (ROOT / f"{self.name}.log").read_text()


def numbers(program=PROGRAM):
    """Each host's node, such as n12."""
    return {
        line["host"]: f"n{line['node']}" for line in run("node", "list", "--json", program=program).must().lines("node")
    }


def settle(wait="60s", program=PROGRAM):
    return op("network", "status", "--wait", wait, program=program)


def invite(program=PROGRAM):
    (NET / "invite").write_text(run("network", "invite", program=program).must().out)


def found(storage=5, relays=6, directory=3, program=PROGRAM, settings=("--expect-nodes", 6), sites=(None,)):
    """Returns the directory's nodes, the relays and the storage nodes of a network that serves."""
    roles = ("d", "directory", directory), ("r", "relay", relays), ("s", "storage", storage)
    groups = [
        [Machine(f"{letter}{n}", role, program, site=sites[n % len(sites)]) for n in range(1, count + 1)]
        for letter, role, count in roles
    ]
    machines = sum(groups, [])
    NET.mkdir()
    run("network", "init", *(machine.folder for machine in machines), *settings, program=program).must()
    for machine in machines:
        shutil.copy(NET / "network.toml", machine.folder)
        machine.start()
    settle(f"{SECONDS_MAX}s", program).must()
    invite(program)
    return groups
