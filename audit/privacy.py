"""Searches what a node wrote, serves and remembers for what its role must not know."""

import base64
import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from ipaddress import IPv4Address
from pathlib import Path

from record import Violation

WORKER_IP = IPv4Address("10.213.57.91")
ROAMING_IP = IPv4Address("10.147.88.203")
WORKER_IPS = (WORKER_IP, ROAMING_IP)
PLAINTEXT = "confidential-field-note"
BECH32 = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"


def public_key(address: str) -> bytes:
    """An address is Bech32m of a version byte and the key (docs/protocol/envelope.md)."""
    bits = "".join(f"{BECH32.index(letter):05b}" for letter in address[3:-6])
    return int(bits[8:264], 2).to_bytes(32, "big")


def stored_keys(segment: bytes) -> set[bytes]:
    """The mailboxes that a log has mail for (docs/protocol/storage.md and mail.md)."""
    return set(re.findall(rb"(?s)E\0.{3}\0{5}.{8}.{2}\0{2}.{4}\x02\0(.{32})", segment))


def spellings(key: bytes) -> list[bytes]:
    """The start of a key as a program might write it, so that abbreviations are found too."""
    starts = [int.from_bytes(version + key[:8]) for version in (b"\1", b"\2")]
    texts = ["sp1" + "".join(BECH32[start >> n & 31] for n in range(67, 6, -5)) for start in starts]
    texts += [key[:6].hex(), key[:6].hex().upper(), str(list(key[:6]))[1:-1]]
    return [
        key[:8],
        base64.b64encode(key[:9]),
        base64.urlsafe_b64encode(key[:9]),
        base64.b32encode(key[:10]).lower(),
        *(text.encode() for text in texts),
    ]


@dataclass
class Secrets:
    mailboxes: list[str] = field(default_factory=list)
    # Workers that nobody writes to, so a storage node has no reason to store their keys.
    senders: list[str] = field(default_factory=list)
    # No command prints a group's key. These are the stored mailboxes that are no worker's.
    groups: set[bytes] = field(default_factory=set)
    ports: set[int] = field(default_factory=set)

    def search(self, role: str, place: str, name: str, data: bytes) -> Iterator[Violation]:
        """`place` is log, metrics, disk or memory."""
        keys = [*map(public_key, self.mailboxes + self.senders), *self.groups]
        if role == "storage" and place in ("disk", "memory"):
            keys = [*map(public_key, self.senders)] if place == "disk" else []
        found = [f"the key {key.hex()}" for key in keys if any(s in data for s in spellings(key))]
        if PLAINTEXT.encode() in data:
            found.append("plaintext")
        # A guard has to know a worker's address while it serves it.
        may_know = (role, place) == ("relay", "memory")
        if not may_know and any(self.has_address(ip, role, place, data) for ip in WORKER_IPS):
            found.append("a worker's address")
        return (Violation("unlinked", f"{name} ({role}, {place}) holds {what}") for what in found)

    def search_store(self, name: str, data: bytes) -> Iterator[Violation]:
        if PLAINTEXT.encode() in data:
            yield Violation("sealed", f"{name} holds plaintext")

    def has_address(self, ip: IPv4Address, role: str, place: str, data: bytes) -> bool:
        packed = ip.packed
        texts = [str(ip), str(list(packed))[1:-1], packed.hex(), str(int(ip))]
        if any(text.encode() in data for text in texts):
            return True
        if place in ("log", "metrics"):
            ports = re.findall(rb"(?i)port\W{1,3}(\d{5})\b", data)
            if self.ports.intersection(map(int, ports)):
                return True
        # Four given bytes turn up in ciphertext by chance, so there it takes two different hits.
        pattern = b"(?s)(?:%b|%b).{0,4}" % (re.escape(packed), re.escape(packed[::-1]))
        chance_hits = int(place == "memory" or (role, place) == ("storage", "disk"))
        return len(set(re.findall(pattern, data))) > chance_hits

    def caught(self) -> list[tuple[str, bool]]:
        """Plants each kind of leak, and says whether the search found it."""
        mailbox, sender = public_key(self.mailboxes[0]), public_key(self.senders[0])
        leaks = [
            ("relay", "log", f"from {WORKER_IP}:4000".encode()),
            ("relay", "metrics", f'links{{port="{max(self.ports)}"}} 1'.encode()),
            ("relay", "disk", WORKER_IP.packed + b"\x9c\x40"),
            ("relay", "memory", mailbox),
            ("relay", "memory", min(self.groups, default=b"")),
            ("relay", "log", self.mailboxes[0].encode()),
            ("relay", "log", f"now at {ROAMING_IP}".encode()),
            ("directory", "disk", mailbox),
            ("storage", "log", mailbox.hex().encode()),
            ("storage", "disk", sender),
            ("storage", "disk", PLAINTEXT.encode()),
            ("storage", "disk", WORKER_IP.packed + b"port" + WORKER_IP.packed + b"next"),
        ]
        return [
            (f"unlinked: {role} {place}", any(self.search(role, place, "planted", data)))
            for role, place, data in leaks
        ] + [("sealed", any(self.search_store("planted", PLAINTEXT.encode())))]


def memory(pid: int) -> bytes:
    """The private, writable memory of a child process."""
    regions = []
    with Path(f"/proc/{pid}/mem").open("rb", buffering=0) as contents:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            span, permissions = line.split()[:2]
            if permissions == "rw-p":
                start, end = (int(bound, 16) for bound in span.split("-"))
                contents.seek(start)
                regions.append(squeezed(contents.read(end - start)))
    return b"".join(regions)


def squeezed(data: bytes) -> bytes:
    """Shortens runs of zeros, which are most of a node's memory and of its index's journal."""
    return data.replace(bytes(4096), b"\0")


def udp_ports() -> set[int]:
    """Every UDP port bound in this network namespace. Only workers and relays bind any."""
    tables = [Path("/proc/net", name) for name in ("udp", "udp6")]
    lines = [
        line for table in tables if table.exists() for line in table.read_text().splitlines()[1:]
    ]
    return {int(line.split()[1].rpartition(":")[2], 16) for line in lines}
