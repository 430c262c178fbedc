"""A real network, set up and run as docs/operator/operator-guide.md says."""

import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from privacy import WORKER_IP, Secrets, memory, squeezed
from record import Record, now
from wires import Machine, new_machine

Json = dict[str, Any]
DUTIES = ("read", "send", "middle")
FIRST_PORT = 7000
STOP_SECONDS = 20  # The docs say "within about 15 s".
HEAL_SECONDS = 90


class StuckError(Exception):
    """The network did not do what the docs say, and the run cannot go on."""


def wait_until(what: str, holds: Callable[[], bool]) -> None:
    deadline = now() + HEAL_SECONDS
    while not holds():
        if now() > deadline:
            raise StuckError(f"waited {HEAL_SECONDS} s for {what}")
        time.sleep(0.3)


@dataclass(eq=False)
class Node:
    role: str
    host: str
    port: int
    folder: Path
    runtime: Path
    machine: Machine
    process: subprocess.Popen[bytes] | None = None

    @property
    def address(self) -> str:
        return f"{self.machine.addresses[0]}:{self.port}"

    @property
    def metrics(self) -> str:
        return f"{self.machine.addresses[0]}:{self.port + 1}"

    def signal(self, number: signal.Signals) -> None:
        if self.process:
            self.process.send_signal(number)

    def page(self, path: str) -> bytes:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with direct.open(f"http://{self.metrics}/{path}", timeout=5) as reply:
                return bytes(reply.read())
        except OSError:
            return b""

    def gauges(self) -> dict[str, float]:
        lines = (line for line in self.page("metrics").decode().splitlines() if line[:1] != "#")
        return {line.partition("{")[0]: float(line.split()[-1]) for line in lines}

    def is_current(self) -> bool:
        lines = self.page("metrics").decode().splitlines()
        gauges = ("swarmpost_replica_groups_suspect", "swarmpost_replica_groups_stopped")
        values = [float(line.split()[-1]) for line in lines if line.startswith(gauges)]
        return bool(self.page("readyz")) and (self.role != "storage" or values == [0, 0])


class Fleet:
    def __init__(self, binary: Path, root: Path, runtime: Path, record: Record) -> None:
        self.binary, self.root, self.runtime, self.record = binary, root, runtime, record
        self.nodes: list[Node] = []
        self.gone: list[Node] = []
        self.secrets = Secrets()
        self.searched_bytes = 0
        # Relays with WORKER_IP in memory. Without one, the search for it would prove nothing.
        self.guards_seen = 0
        self.invite = root / "invite"
        # The search for leaks needs all that a node can say.
        self.log_level = "trace"
        # After a restore that nobody declares, the status tells of it once a sender has.
        self.has_undeclared_loss = False

    def command(self, *words: object) -> subprocess.CompletedProcess[str]:
        line = [str(word) for word in (self.binary, *words)]
        return subprocess.run(line, cwd=self.root, capture_output=True, text=True, check=False)

    def must(self, *words: object) -> str:
        done = self.command(*words)
        if done.returncode:
            raise StuckError(f"{words} exited with {done.returncode}: {done.stdout}{done.stderr}")
        return done.stdout

    def ask(self, *words: object) -> list[Json]:
        return [json.loads(line) for line in self.command("--json", *words).stdout.splitlines()]

    def of(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def relays(self, duty: str) -> list[Node]:
        """Those that are `read` guards, `send` guards or `middle`s."""
        duties = {row["address"]: row["duty"] for row in self.ask("node", "list")}
        return [node for node in self.nodes if duties.get(node.address) == duty]

    def name(self, node: Node) -> str:
        rows = self.ask("node", "list")
        return next(f"n{row['node']}" for row in rows if row["address"] == node.address)

    def swarms(self) -> list[list[Node]]:
        swarm_of = {row["address"]: row["swarm"] for row in self.ask("node", "list")}
        numbers = sorted(set(swarm_of.values()) - {None})
        return [[n for n in self.nodes if swarm_of.get(n.address) == number] for number in numbers]

    def create(self, role: str, host: str = "") -> Node:
        number = len(self.nodes) + len(self.gone) + 1
        name, port = f"{role}{number}", FIRST_PORT + 2 * number
        machine = new_machine(number)
        node = Node(role, host or name, port, self.root / name, self.runtime / name, machine)
        options = f"--role {role} --host {node.host} --address {node.address}"
        options += f" --metrics {node.metrics}"
        if role == "relay":
            options += f" --listen 0.0.0.0:{port} --public-address {machine.addresses[1]}:{port}"
        self.must("node", "init", "--dir", node.folder, *options.split())
        with (node.folder / "node.toml").open("a") as settings:
            settings.write(f'\nruntime = "{node.runtime}"\n')
        self.nodes.append(node)
        return node

    def enrol(self, nodes: list[Node], verb: str, *options: object) -> None:
        cards = self.root / "cards"
        cards.write_text("\n".join((node.folder / "card").read_text().strip() for node in nodes))
        self.must("network", verb, cards, *options)
        for node in nodes:
            shutil.copy(self.root / "network.toml", node.folder)
        self.start(nodes)

    def found(self) -> None:
        roles = ["directory"] * 3 + ["relay"] * 6 + ["storage"] * 5
        self.enrol([self.create(role) for role in roles], "init", "--expect-nodes", 8)
        self.must("network", "status", "--wait", "2m")
        self.must("check")
        self.invite.write_text(self.must("network", "invite"))

    def start(self, nodes: Iterable[Node]) -> None:
        for node in nodes:
            with (node.folder / "node.log").open("ab") as log:
                node.process = subprocess.Popen(
                    [*node.machine.enter, self.binary, "node", "run", "--dir", node.folder],
                    stdout=log,
                    stderr=log,
                    start_new_session=True,  # A hang-up must not reach paused nodes.
                    env={**os.environ, "RUST_LOG": self.log_level},
                )

    def stop(self, nodes: list[Node], how: signal.Signals = signal.SIGKILL) -> None:
        for node in nodes:
            self.expect_running(node)
            node.signal(how)
        for node in nodes:
            self.expect_exit(node, -how if how == signal.SIGKILL else 0)

    @contextmanager
    def killed(self, nodes: list[Node]) -> Iterator[None]:
        self.stop(nodes)
        yield
        self.start(nodes)

    def expect_running(self, node: Node) -> None:
        if node.process and node.process.poll() is not None:
            raise StuckError(f"{node.folder.name} exited unasked with {node.process.returncode}")

    def expect_exit(self, node: Node, code: int) -> None:
        if node.process:
            try:
                ended = node.process.wait(STOP_SECONDS)
            except subprocess.TimeoutExpired as error:
                raise StuckError(f"{node.folder.name} did not exit") from error
            self.record.expect(ended == code, "exit-code", f"{node.folder.name}: {ended}")
            node.process = None

    def expect_retirement(self, node: Node) -> None:
        name = node.folder.name
        wait_until(f"{name} to retire", lambda: not node.process or node.process.poll() is not None)
        self.expect_exit(node, 0)
        self.forget(node)

    def forget(self, node: Node) -> None:
        self.nodes.remove(node)
        self.gone.append(node)

    def settle(self) -> None:
        """Waits until nothing is moving and every disk has caught up."""

        def is_healthy(row: Json) -> bool:
            faults = {each["kind"] for each in row["findings"] if each["verdict"] != "healthy"}
            is_told_rightly = self.has_undeclared_loss and faults == {"proven_loss"}
            return bool(row["verdict"] == "healthy") or is_told_rightly

        def settled() -> bool:
            for node in self.nodes:
                self.expect_running(node)
            status = self.ask("network", "status", "--timeout", "3s")
            healthy = any(is_healthy(row) and row["settled"] for row in status)
            return healthy and all(node.is_current() for node in self.nodes)

        wait_until("a healthy, settled network", settled)

    def search(self, node: Node, place: str, name: str, data: bytes) -> None:
        self.searched_bytes += len(data)
        self.record.observed.extend(self.secrets.search(node.role, place, name, data))

    def search_running(self, node: Node) -> None:
        name, metrics = node.folder.name, node.page("metrics")
        self.record.expect(bool(metrics), "audit", f"{name} served no metrics to search")
        self.search(node, "metrics", name, metrics)
        if node.process:
            node.signal(signal.SIGSTOP)
            contents = memory(node.process.pid)
            node.signal(signal.SIGCONT)
            self.search(node, "memory", name, contents)
            self.guards_seen += node.role == "relay" and WORKER_IP.packed in contents

    def search_files(self, node: Node) -> None:
        for path in (*node.folder.rglob("*"), *node.runtime.rglob("*")):
            if path.is_file():
                data = str(path).encode() + squeezed(path.read_bytes())
                place = "log" if path.name == "node.log" else "disk"
                self.search(node, place, str(path), data)
                self.record.expect(b"panicked at" not in data, "panic", str(path))
