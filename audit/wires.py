"""A network namespace for each node, routed through the audit's own, which holds the workers."""

import os
import re
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from privacy import ROAMING_IP, WORKER_IP, WORKER_IPS

# 198.18.0.0/15 is reserved for tests.
OPERATOR_IP = "198.18.1.1"
# Machines below this number are nodes.
FIRST_LINK = 100


@dataclass(frozen=True)
class Machine:
    """`enter` is the prefix that runs a command on it."""

    addresses: tuple[str, ...]
    enter: tuple[str, ...] = ()

    def run(self, command: str, script: str) -> None:
        subprocess.run([*self.enter, *command.split()], input=script, text=True, check=True)

    def ip(self, *commands: str) -> None:
        self.run("ip -batch -", "\n".join(commands))


WORKERS = Machine(tuple(map(str, WORKER_IPS)))
# The machine at which packets are dropped, and an nftables expression that picks them.
Drop = tuple[Machine, str]


def start_router() -> None:
    WORKERS.ip("link set lo up", *(f"address add {ip} dev lo" for ip in (*WORKER_IPS, OPERATOR_IP)))
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")


def new_machine(number: int) -> Machine:
    """Connections from here to its public address, and no others, come from WORKER_IP."""
    private, public, wire = f"198.18.0.{number}", f"198.19.0.{number}", f"wire{number}"
    holder = os.posix_spawnp("unshare", ["unshare", "--net", "sleep", "infinity"], os.environ)
    namespace = Path(f"/proc/{holder}/ns/net")
    while namespace.readlink() == Path("/proc/self/ns/net").readlink():
        time.sleep(0.01)
    WORKERS.ip(
        f"link add name {wire} type veth peer name eth0 netns {holder}",
        f"link set {wire} up",
        f"route add {private} dev {wire} src {OPERATOR_IP}",
        f"route add {public} dev {wire} src {WORKER_IP}",
    )
    machine = Machine((private, public), ("nsenter", f"--net={namespace}"))
    machine.ip(
        "link set lo up",
        "link set eth0 up",
        *(f"address add {ip} dev eth0" for ip in machine.addresses),
        f"route add default via {OPERATOR_IP} dev eth0 onlink src {private}",
    )
    return machine


class Link:
    """A machine for one worker, on a wire with a rate and a tenth of a second of queue."""

    def __init__(self, number: int) -> None:
        self.machine, self.wire = new_machine(FIRST_LINK + number), f"wire{FIRST_LINK + number}"

    def limit(self, bytes_per_second: float) -> None:
        shape = f"root tbf rate {bytes_per_second:.0f}bps burst 8k latency 100ms"
        for end, device in ((WORKERS, self.wire), (self.machine, "eth0")):
            end.run("tc -batch -", f"qdisc replace dev {device} {shape}\n")

    def carried(self, direction: str) -> int:
        """Bytes so far, `up` from the worker or `down` to it."""
        counts = Path("/proc/net/dev").read_text().partition(f"{self.wire}:")[2].split()
        return int(counts[0 if direction == "up" else 8])

    @contextmanager
    def counting(self, senders: list[Machine]) -> Iterator[Callable[[], list[int]]]:
        """Counts the bytes that reach the worker from each of these."""
        rules = "".join(f"ip saddr {sender.addresses[1]} counter\n" for sender in senders)
        chain = f"chain arriving {{\ntype filter hook input priority 0\n{rules}}}"

        def counts() -> list[int]:
            line = [*self.machine.enter, "nft", "list table ip heard"]
            table = subprocess.check_output(line, text=True)
            return [int(count) for count in re.findall(r"bytes (\d+)", table)]

        self.machine.run("nft -f -", f"table ip heard {{\n{chain}\n}}\n")
        try:
            yield counts
        finally:
            self.machine.run("nft -f -", "delete table ip heard\n")


def one_way(senders: Iterable[Machine], receivers: Iterable[Machine], only: str = "") -> list[Drop]:
    sources = ", ".join(ip for sender in senders for ip in sender.addresses)
    return [(receiver, f"ip saddr {{ {sources} }} {only}") for receiver in receivers]


def both_ways(these: list[Machine], those: list[Machine], only: str = "") -> list[Drop]:
    return one_way(these, those, only) + one_way(those, these, only)


@contextmanager
def dropping(drops: list[Drop]) -> Iterator[None]:
    """Packets are dropped as they arrive, so their sender gets no error."""
    table = f"ip cut{time.monotonic_ns()}"
    machines = dict.fromkeys(machine for machine, _ in drops)
    for machine in machines:
        rules = "".join(f"{match} drop\n" for where, match in drops if where == machine)
        chain = f"chain arriving {{\ntype filter hook input priority 0\n{rules}}}"
        machine.run("nft -f -", f"table {table} {{\n{chain}\n}}\n")
    try:
        yield
    finally:
        for machine in machines:
            machine.run("nft -f -", f"delete table {table}\n")


@contextmanager
def roaming(relays: list[Machine]) -> Iterator[None]:
    """Workers' packets come from another address, and those to the old one are lost."""
    publics = [relay.addresses[1] for relay in relays]
    routes = [f"route replace {ip} dev wire{ip.rpartition('.')[2]}" for ip in publics]
    with dropping([(WORKERS, f"ip daddr {WORKER_IP}")]):
        WORKERS.ip(*(f"{route} src {ROAMING_IP}" for route in routes))
        try:
            yield
        finally:
            WORKERS.ip(*(f"{route} src {WORKER_IP}" for route in routes))


@contextmanager
def counting_strays(relays: list[Machine]) -> Iterator[Callable[[], int]]:
    """Counts the datagrams and dials that leave here for anywhere but a relay's public address."""
    elsewhere = f"ip daddr != {{ {', '.join(relay.addresses[1] for relay in relays)} }}"
    kinds = ("ip protocol udp", "tcp flags & (syn | ack) == syn")
    rules = "".join(f"{elsewhere} {kind} counter\n" for kind in kinds)
    chain = f"chain leaving {{\ntype filter hook output priority 0\n{rules}}}"

    def count() -> int:
        table = subprocess.check_output(["nft", "list table ip strays"], text=True)
        return sum(map(int, re.findall(r"packets (\d+)", table)))

    WORKERS.run("nft -f -", f"table ip strays {{\n{chain}\n}}\n")
    try:
        yield count
    finally:
        WORKERS.run("nft -f -", "delete table ip strays\n")
