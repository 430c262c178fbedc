"""A real network in namespaces of its own, one network namespace a node, and a record of all that is done to it."""

import ctypes
import itertools
import json
import mmap
import os
import shutil
import subprocess
import sys
import threading
import time
import urllib.request
from contextlib import contextmanager
from pathlib import Path
from signal import SIGKILL

PROGRAM = os.environ["SWARMPOST"]
OPERATOR_IP, WORKER_IP = "198.18.1.1", "198.19.1.77"
_began = time.monotonic()


def now():
    return round(time.monotonic() - _began, 4)


def enter_sandbox():
    """Starts this program again in namespaces that no packet can leave and no process can outlive."""
    os.environ["PATH"] += ":/usr/sbin:/sbin"
    for name in list(os.environ):
        if name.lower().endswith("_proxy"):
            del os.environ[name]
    if os.getpid() != 1:
        words = "unshare --map-root-user --net --pid --fork --kill-child --mount-proc".split()
        os.execvp("unshare", [*words, sys.executable, *sys.argv])
    subprocess.run(["mount", "-t", "tmpfs", "memory", "/dev/shm"], check=True)
    ROUTER.ip("link set lo up", f"address add {OPERATOR_IP} dev lo", f"address add {WORKER_IP} dev lo")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


class Machine:
    def __init__(self, addresses, enter=(), wire=""):
        self.addresses, self.enter, self.wire = addresses, enter, wire

    def run(self, command, script):
        subprocess.run([*self.enter, *command.split()], input=script, text=True, check=True)

    def ip(self, *commands):
        self.run("ip -batch -", "\n".join(commands))

    def limit(self, bytes_per_second):
        shape = f"root tbf rate {bytes_per_second}bps burst 8k latency 200ms"
        ROUTER.run("tc -batch -", f"qdisc replace dev {self.wire} {shape}\n")
        self.run("tc -batch -", f"qdisc replace dev eth0 {shape}\n")

    def unlimit(self):
        ROUTER.run("tc -batch -", f"qdisc del dev {self.wire} root\n")
        self.run("tc -batch -", "qdisc del dev eth0 root\n")


ROUTER = Machine((WORKER_IP, OPERATOR_IP))
_numbers = itertools.count(1)


def new_machine():
    number = next(_numbers)
    private, public, wire = f"198.18.0.{number}", f"198.19.0.{number}", f"wire{number}"
    holder = os.posix_spawnp("unshare", ["unshare", "--net", "sleep", "infinity"], os.environ)
    namespace = Path(f"/proc/{holder}/ns/net")
    while namespace.readlink() == Path("/proc/self/ns/net").readlink():
        time.sleep(0.01)
    ROUTER.ip(
        f"link add name {wire} type veth peer name eth0 netns {holder}",
        f"link set {wire} up",
        f"route add {private} dev {wire} src {OPERATOR_IP}",
        f"route add {public} dev {wire} src {WORKER_IP}",
    )
    machine = Machine((private, public), ("nsenter", f"--net={namespace}"), wire)
    machine.ip(
        "link set lo up",
        "link set eth0 up",
        *(f"address add {ip} dev eth0" for ip in machine.addresses),
        f"route add default via {OPERATOR_IP} dev eth0 onlink src {private}",
    )
    return machine


_tunnels, _making_tunnel = set(), threading.Lock()


@contextmanager
def delaying(machines, milliseconds, to=None):
    """What these machines send to other nodes, or only to those in `to`, arrives so much later."""
    name, program = f"late{milliseconds}", "/dev/shm/delay"
    with _making_tunnel:
        if not _tunnels:
            subprocess.run(["cc", "-O1", "-o", program, Path(__file__).with_name("delay.c")], check=True)
        if name not in _tunnels:
            _tunnels.add(name)
            ROUTER.ip(f"tuntap add mode tun name {name}", f"link set {name} txqueuelen 5000 up")
            for interface in "all", name:
                Path(f"/proc/sys/net/ipv4/conf/{interface}/rp_filter").write_text("0")
            subprocess.Popen([program, name, str(milliseconds)])
            ROUTER.ip(f"route add default dev {name} table {1000 + milliseconds}")
    targets = [f"to {machine.addresses[0]}" for machine in to] if to else [""]
    rules = [f"iif {one.wire} {target} table {1000 + milliseconds}" for one in machines for target in targets]
    ROUTER.ip(*(f"rule add {rule}" for rule in rules))
    try:
        yield
    finally:
        ROUTER.ip(*(f"rule del {rule}" for rule in rules))


def one_way(senders, receivers, only=""):
    sources = ", ".join(ip for sender in senders for ip in sender.addresses)
    return [(receiver, f"ip saddr {{ {sources} }} {only}") for receiver in receivers] if sources else []


def both_ways(these, those, only=""):
    return one_way(these, those, only) + one_way(those, these, only)


@contextmanager
def dropping(drops):
    """Packets are dropped as they arrive, so their sender gets no error."""
    table = f"ip cut{time.monotonic_ns()}"
    machines = dict.fromkeys(machine for machine, _ in drops)
    for machine in machines:
        rules = "".join(f"{match} drop\n" for where, match in drops if where is machine)
        machine.run(
            "nft -f -", f"table {table} {{\nchain arriving {{\ntype filter hook input priority 0\n{rules}}}\n}}\n"
        )
    try:
        yield
    finally:
        for machine in machines:
            machine.run("nft -f -", f"delete table {table}\n")


class Record:
    """One JSON object a line."""

    def __init__(self, path):
        self.file, self.lock = open(path, "a"), threading.Lock()

    def __call__(self, kind, **fields):
        line = json.dumps({"kind": kind, "at": now(), **fields})
        with self.lock:
            self.file.write(line + "\n")
            self.file.flush()


class Dials(ctypes.Structure):
    """Shared with shim.c. Indexed by read, write, sync, name."""

    _fields_ = [
        ("fail", ctypes.c_uint64 * 4),
        ("slow", ctypes.c_uint64 * 4),
        ("failed", ctypes.c_uint64),
        ("skew", ctypes.c_int64),
    ]


class Node:
    def __init__(self, cluster, role):
        self.cluster, self.role, self.machine = cluster, role, new_machine()
        self.name = f"{role}{self.machine.addresses[0].rpartition('.')[2]}"
        self.folder, self.runtime = cluster.root / self.name, Path("/dev/shm") / self.name
        self.address, self.metrics = (f"{self.machine.addresses[0]}:{port}" for port in (7000, 7001))
        self.process, self.leaving, self.id, self.duty, self.swarm = None, False, None, None, None
        self.host = self.name
        if role == "storage" and cluster.hosts:
            self.host = f"rack{next(cluster.racks) % cluster.hosts}"
        options = f"--role {role} --host {self.host} --address {self.address} --metrics {self.metrics}"
        self.site = next(cluster.sites, None)
        if self.site:
            options += f" --site {self.site}"
        if role == "relay":
            options += f" --listen 0.0.0.0:7000 --public-address {self.machine.addresses[1]}:7000"
        self.log, self.synced, self.env = cluster.root / f"{self.name}.log", Path(f"{self.runtime}.synced"), None
        self.folder.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g,mode=700", "disk", self.folder], check=True)
        if True:
            dials = Path(f"{self.runtime}.dials")
            dials.write_bytes(bytes(ctypes.sizeof(Dials)))
            with dials.open("r+b") as file:
                self.dials = Dials.from_buffer(mmap.mmap(file.fileno(), 0))
            self.env = [
                "env",
                f"LD_PRELOAD={cluster.shim}",
                f"DISK_UNDER={self.folder}/{cluster.under}",
                f"DISK_DIALS={dials}",
                f"DISK_SYNCED={self.synced}",
            ]
        cluster.must("node", "init", "--dir", self.folder, *options.split())
        settings = (self.folder / "node.toml").read_text().replace('log = "info"', f'log = "{cluster.log}"')
        (self.folder / "node.toml").write_text(f'{settings}\nruntime = "{self.runtime}"\n')

    def start(self):
        with self.log.open("ab") as log:
            log.write(f"== started at {now()}\n".encode())
            log.flush()
            self.process = subprocess.Popen(
                [*self.machine.enter, *(self.env or []), PROGRAM, "node", "run", "--dir", self.folder],
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def signal(self, number):
        if self.process and self.process.poll() is None:
            self.process.send_signal(number)

    def exited(self):
        """Records an exit that nobody asked for."""
        process = self.process
        if process and process.poll() is not None:
            self.process = None
            self.cluster.record(
                "exit",
                node=self.name,
                code=process.returncode,
                asked="retire" if self.leaving else None,
                said=self.log.read_text(errors="replace")[-300:],
            )
            return True
        return False

    def stop(self, how=SIGKILL):
        if self.exited() or not self.process:
            return
        process, self.process, began = self.process, None, now()
        process.send_signal(how)
        try:
            process.wait(40)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
        self.cluster.record("exit", node=self.name, code=process.returncode, asked=how.name, took=now() - began)

    def page(self, path):
        try:
            with urllib.request.urlopen(f"http://{self.metrics}/{path}", timeout=3) as reply:
                return reply.read().decode() or "ok"
        except OSError:
            return ""

    def is_current(self):
        gauges = (
            "swarmpost_replica_groups_suspect",
            "swarmpost_replica_groups_stopped",
            "swarmpost_replica_damaged_entries",
        )
        values = [float(line.split()[-1]) for line in self.page("metrics").splitlines() if line.startswith(gauges)]
        return bool(self.page("readyz")) and (self.role != "storage" or values == [0, 0, 0])


class Cluster:
    def __init__(self, root, record, log="info"):
        self.under, self.sites = "data", iter(())
        self.log, self.hosts, self.racks = log, 0, itertools.count()
        self.root, self.record, self.nodes, self.gone = root, record, [], []
        self.invite, self.shim = root / "invite", root / "shim.so"
        subprocess.run(
            [
                "cc",
                "-O1",
                "-shared",
                "-fPIC",
                "-U_FORTIFY_SOURCE",
                "-o",
                self.shim,
                Path(__file__).with_name("shim.c"),
                "-ldl",
            ],
            check=True,
        )

    def command(self, *words):
        return subprocess.run([PROGRAM, *map(str, words)], cwd=self.root, capture_output=True, text=True)

    def must(self, *words):
        done = self.command(*words)
        if done.returncode:
            raise RuntimeError(f"{words}: {done.returncode} {done.stdout}{done.stderr}")
        return done.stdout

    def operate(self, *words, keep=True):
        began, done = now(), self.command("--json", *words)
        lines = [json.loads(line) for line in done.stdout.splitlines()]
        if keep:
            self.record(
                "operator",
                words=list(map(str, words)),
                t0=began,
                code=done.returncode,
                out=lines,
                err=done.stderr[-600:],
            )
        return done.returncode, lines

    def of(self, role):
        return [node for node in self.nodes if node.role == role]

    def look(self):
        rows = {row["address"]: row for row in self.operate("node", "list", "--timeout", "5s", keep=False)[1]}
        for node in list(self.nodes):
            if row := rows.get(node.address):
                node.id, node.duty, node.swarm = f"n{row['node']}", row["duty"], row["swarm"]

    def swarms(self):
        numbers = sorted({node.swarm for node in self.nodes} - {None})
        return [[node for node in self.nodes if node.swarm == number] for number in numbers]

    def enrol(self, nodes, verb, *options):
        cards = self.root / f"cards-{nodes[0].name}"
        cards.write_text("\n".join((node.folder / "card").read_text().strip() for node in nodes))
        while self.operate("network", verb, cards, *options)[0]:
            time.sleep(2)
        for node in nodes:
            shutil.copy(self.root / "network.toml", node.folder)
            node.start()
        self.nodes += nodes

    def found(self, directories, relays, storage, *options):
        roles = ["directory"] * directories + ["relay"] * relays + ["storage"] * storage
        self.enrol([Node(self, role) for role in roles], "init", *options)
        self.must("network", "status", "--wait", "2m")
        self.must("check")
        self.invite.write_text(self.must("network", "invite"))
        self.look()

    def settle(self, seconds):
        """Whether nothing is moving and every disk has caught up, in that time."""
        deadline = now() + seconds
        while True:
            for node in list(self.nodes):
                if node.exited():
                    if node.leaving:
                        self.nodes.remove(node)
                        self.gone.append(node)
                        shutil.rmtree(node.folder / "data", ignore_errors=True)
                        shutil.rmtree(node.folder / "old", ignore_errors=True)
                    else:
                        node.start()
            status = self.operate("network", "status", "--timeout", "4s", keep=False)[1]
            if any(row.get("verdict") == "healthy" and row["settled"] for row in status):
                if all(not node.leaving and node.is_current() for node in self.nodes):
                    self.look()
                    return True
            if now() > deadline:
                behind = [node.name for node in self.nodes if node.leaving or not node.is_current()]
                self.record(
                    "stuck",
                    what=f"not settled in {seconds} s; behind: {behind}",
                    status=self.command("network", "status").stdout,
                    metrics={node.name: node.page("metrics") for node in self.nodes if node.name in behind},
                )
                for node in self.nodes:
                    if node.name in behind:
                        subprocess.run(["cp", "-a", node.folder, self.root / f"stuck-{node.name}"])
                return False
            time.sleep(0.7)
