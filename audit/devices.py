"""Episodes in which a worker's store, link or invite fails, with mail in the outbox."""

import sqlite3
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

from check import REPORT_SECONDS, VISIBLE_SECONDS
from corners import lines
from episodes import episode
from faults import Faults
from fleet import Json, wait_until
from outages import machines, without_udp
from privacy import PLAINTEXT
from record import Lockout, Queue, Repair
from wires import WORKERS, both_ways, dropping
from workers import Device, Letter, digest

PAGE_BYTES = 4096  # SQLite's


def pages(device: Device) -> list[bytes]:
    """Moves SQLite's write-ahead log into the store first, so that all mail is in one file."""
    with closing(sqlite3.connect(device.home / "mail.db")) as store:
        store.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    data = (device.home / "mail.db").read_bytes()
    return [data[start : start + PAGE_BYTES] for start in range(0, len(data), PAGE_BYTES)]


def lost(report: Json, field: str, at_most: int) -> int:
    """`repair` gives null for a loss that it cannot count."""
    count = report.get(field, 0)
    return at_most if count is None else int(count)


class Devices:
    def __init__(self, faults: Faults) -> None:
        self.fleet, self.crew, self.record = faults.fleet, faults.crew, faults.record
        self.faults, self.draw, self.prober = faults, faults.draw, faults.prober

    def letter(self, to: Device, file_bytes: int = 0) -> Letter:
        label = f"m{next(self.crew.labels)}"
        return Letter(to.name, label, f"{PLAINTEXT} {label}", self.draw.randbytes(file_bytes))

    def queue(self, sender: Device, reader: Device, texts: int) -> tuple[str, ...]:
        """Queues texts and then a file, without connecting."""
        letters = [self.letter(reader) for _ in range(texts)] + [self.letter(reader, 40_000)]
        return tuple(sender.send(letter, 0).label for letter in letters)

    @episode
    def damaged_stores(self) -> None:
        harms = ["old mail", "old page", "new mail", "anywhere", "zeroed page", "cut short"] * 4
        readers = [self.damage_and_repair(harm) for harm in (*harms, "header", "key")]
        time.sleep(VISIBLE_SECONDS)
        for reader in readers:
            self.record.expect(reader.fetch(30) == 0, "available", f"{reader.name}: last fetch")

    def damage_and_repair(self, harm: str) -> Device:
        """Returns the reader for whom the damaged device had mail."""
        device, reader = self.crew.guest("damaged"), self.crew.guest("reader")
        device.must("sync")
        empty = pages(device)
        received = [self.prober.send(self.letter(device, size), 30) for size in (0, 6000, 60_000)]
        device.fetch(30)
        read = pages(device)
        labels = self.queue(device, reader, 4)
        queued = pages(device)
        # Comparing pages shows where mail is, with no knowledge of the tables.
        new = [n for n, page in enumerate(queued) if page not in read]
        old = [n for n, page in enumerate(queued) if page in read and n >= len(empty)]
        self.damage(device, harm, {"old mail": old, "old page": old, "new mail": new}.get(harm))

        doctor, repair = device.run("doctor"), device.run("repair")
        report = next(iter(lines(repair.stdout)), {})
        device.name += ".repaired"  # What it shows from here on is a repeat, and is counted apart.
        device.mailboxes = ()  # So it owes no showing. `held` says whether it has the mail.
        address = [row["address"] for row in lines(device.run("address").stdout)]
        codes = (repair.returncode, device.run("sync").returncode, device.run("doctor").returncode)
        if not any(codes):
            device.fetch(30)
        sent = lines(device.run("history", reader.address).stdout)
        failed = sum(row["state"] == "failed" for row in sent)
        self.record.repairs.append(
            Repair(
                reader.name,
                labels,
                harm,
                outbox_spared=harm in ("old mail", "old page", "key"),
                admitted=failed + lost(report, "lost_unsent", len(labels)),
                received=tuple(send.digest for send in received),
                held=self.held(device),
                repeats=sum(shown.device == device.name for shown in self.record.shown),
                repeats_allowed=lost(report, "lost_messages", len(received)),
                doctor_complained=doctor.returncode != 0,
                rebuilt=report.get("rebuilt", False),
                key_kept=address == [device.address],
                codes=codes,
                output=(repair.stdout + repair.stderr).decode(),
            )
        )
        return reader

    def held(self, device: Device) -> tuple[str, ...]:
        """The digests of its received mail, in order, as `history` and `save` give it."""
        digests = []
        for row in lines(device.run("history", self.prober.address).stdout):
            saved = lines(device.run("save", str(row["row"])).stdout) if row["file"] else []
            file = Path(saved[0]["path"]).read_bytes() if saved else b""
            digests.append(digest(row["text"], file))
        return tuple(digests)

    def damage(self, device: Device, harm: str, among: list[int] | None) -> None:
        path = device.home / ("key" if harm == "key" else "mail.db")
        data = bytearray(path.read_bytes())
        start = (
            self.draw.choice(range(len(data) // PAGE_BYTES or 1) if among is None else among)
            * PAGE_BYTES
        )
        if harm == "cut short":
            del data[start:]
        elif harm in ("zeroed page", "old page"):
            data[start : start + PAGE_BYTES] = bytes(PAGE_BYTES)
        elif harm == "header":
            data[:16] = bytes(16)
        else:
            used = [n for n in range(start, min(start + PAGE_BYTES, len(data))) if data[n]]
            data[self.draw.choice(used or [start])] ^= 1 << self.draw.randrange(8)
        path.write_bytes(data)

    @episode
    def lossy_link(self) -> None:
        """Fifty queued messages leave through 20% loss, while each sync is killed early."""
        sender, reader = self.crew.guest("sender"), self.crew.guest("reader")
        labels = self.queue(sender, reader, 49)
        relays = machines(self.fleet.of("relay"))
        with dropping(both_ways([WORKERS], relays, "numgen random mod 100 < 20")):
            for _ in range(12):
                with subprocess.Popen([*sender.line, "sync"], stdout=subprocess.DEVNULL) as sync:
                    time.sleep(self.draw.uniform(0.02, 0.4))
                    sync.kill()
            wait_until("an outbox to empty through loss", partial(self.crew.synced, sender))
            time.sleep(VISIBLE_SECONDS)
            reader.fetch(30)
        self.record.queues.append(Queue(reader.name, labels))

    @episode
    def udp_blocked(self) -> None:
        """Once TCP has won, it is dialled at once, so a plain `send` has time to get through."""
        sender, reader = self.crew.guest("sender"), self.crew.guest("reader")
        with without_udp(self.fleet):
            sender.must("sync")
            for _ in range(3):
                send = sender.send(self.letter(reader), 4)
                self.record.expect(send.code == 0, "available", f"over TCP: {send}")
            self.record.queues.append(Queue(reader.name, self.queue(sender, reader, 3)))
            sender.must("sync")
            time.sleep(VISIBLE_SECONDS)
            reader.fetch(30)

    @episode
    def relays_replaced_while_away(self) -> None:
        """All relays but one go while workers are offline. Then the directory stops too."""
        away, reader = [self.crew.guest("away") for _ in range(8)], self.crew.guest("reader")
        for device in away:
            device.must("sync")
            self.record.queues.append(Queue(reader.name, self.queue(device, reader, 2)))
        old = self.fleet.of("relay")[1:]
        for node in old:
            self.fleet.search_running(node)
        self.fleet.enrol([self.fleet.create("relay") for _ in range(6)], "admit")
        self.fleet.settle()
        self.faults.retire(old, crash=[])
        with self.fleet.killed(self.fleet.of("directory")), ThreadPoolExecutor(len(away)) as pool:
            letters = [self.letter(reader) for _ in away]
            for send in pool.map(partial(Device.send, seconds=30), away, letters):
                self.record.expect(send.code == 0, "available", f"with an old map: {send}")
            self.faults.expect_newcomer("with an old invite and no directory")
            list(pool.map(lambda device: device.must("sync"), away))
            time.sleep(VISIBLE_SECONDS)
            reader.fetch(30)

    @episode
    def revoked_pass(self) -> None:
        """A revoked pass sends and reads nothing, even on an open link. `rejoin` keeps the mail."""
        holder, reader = self.crew.guest("holder"), self.crew.guest("reader")
        invite = self.fleet.must("network", "pass", "rotate")
        wait_until("a new pass", lambda: holder.run("rejoin", "--invite", invite).returncode == 0)
        code = holder.send(self.letter(reader), 30).code
        self.record.expect(code == 0, "available", f"a send with the new pass gave {code}")
        held = max(row["pass"] for row in self.fleet.ask("network", "pass", "list"))
        self.fleet.must("network", "pass", "rotate")
        letter = self.letter(reader)

        def note(command: str, code: int, said: str) -> None:
            kept = [row["id"] for row in lines(holder.must("outbox"))] == [letter.label]
            self.record.lockouts.append(Lockout(command, code, said, kept))

        with ThreadPoolExecutor(1) as pool:
            follower = pool.submit(holder.fetch, REPORT_SECONDS + 10, follow=True)
            time.sleep(2)
            holder.is_revoked = True
            self.fleet.must("network", "pass", "revoke", held)
            time.sleep(REPORT_SECONDS)
            with self.record.ban("revoked", holder.name):
                unread = self.prober.send(self.letter(holder), 30)
                unsent = holder.send(letter, 6)
                note("send --wait", unsent.code, unsent.said)
                note("fetch --follow", follower.result(), (holder.home / "stderr").read_text())
                # That may have run beside the follower. These have the device to themselves.
                again = holder.send(letter, 6)
                note("send --wait", again.code, again.said)
                plain = holder.run("send", reader.address, letter.text, "--id", letter.label)
                note("send", plain.returncode, plain.stderr.decode())
                for command in ("fetch", "sync"):
                    done = holder.run(command)
                    note(command, done.returncode, done.stderr.decode())
        holder.must("rejoin", "--invite", str(self.fleet.invite))
        holder.is_revoked = False
        holder.must("sync")
        time.sleep(VISIBLE_SECONDS)
        for device, send in ((holder, unread), (reader, unsent)):
            device.fetch(30)
            self.record.queues.append(Queue(device.name, (send.label,)))
