"""Workers who use the command line, and the steady load that they make."""

import hashlib
import json
import random
import subprocess
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import count
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from fleet import Fleet, StuckError, wait_until
from privacy import PLAINTEXT, public_key, stored_keys, udp_ports
from record import Fetch, Removal, Send, Shown, now

GROUP = "team"
LONG_TEXT = 5000
ALPHABET = 'abcde é水"\n'


@dataclass(frozen=True)
class Letter:
    to: str
    label: str
    text: str
    file: bytes = b""

    @property
    def may_have_parts(self) -> bool:
        return bool(self.file) or len(self.text) >= LONG_TEXT


def digest(text: str, file: bytes) -> str:
    return hashlib.sha256(json.dumps(text).encode() + file).hexdigest()[:16]


class Device:
    """One home folder. `ann.twin` is a second device, restored from the phrase of `ann`."""

    def __init__(self, crew: "Crew", name: str, phrase: str = "") -> None:
        self.crew, self.name, self.owner = crew, name, name.partition(".")[0]
        self.record = crew.fleet.record
        self.home = crew.fleet.root / "homes" / name
        self.line = [str(crew.fleet.binary), "--json", "--home", str(self.home)]
        self.mailboxes: tuple[str, ...] = (self.owner,)
        self.is_revoked = False
        self.written: dict[str, Letter] = {}
        self.must("restore" if phrase else "init", "--invite", str(crew.fleet.invite), text=phrase)
        self.address = str(json.loads(self.must("address"))["address"])
        crew.addresses[self.owner] = self.address

    def run(self, *words: str, text: str = "") -> subprocess.CompletedProcess[bytes]:
        line = [*self.line, *words]
        return subprocess.run(line, input=text.encode(), capture_output=True, check=False)

    def must(self, *words: str, text: str = "") -> bytes:
        done = self.run(*words, text=text)
        if done.returncode:
            raise StuckError(f"{self.name} {words}: {done.returncode} {done.stderr!r}")
        return done.stdout

    def restore(self, suffix: str) -> "Device":
        return Device(
            self.crew, f"{self.owner}.{suffix}", json.loads(self.must("phrase"))["phrase"]
        )

    def send(self, letter: Letter, seconds: int = 4) -> Send:
        self.written.setdefault(letter.label, letter)
        to = self.crew.addresses.get(letter.to, letter.to)
        words = ["send", to, "-", "--id", letter.label, "--wait", "--timeout", str(seconds)]
        attachment = self.home / f"{PLAINTEXT}-{letter.label}"
        if letter.file:
            attachment.write_bytes(letter.file)
            words += ["--file", str(attachment)]
        began = now()
        done = self.run(*words, text=letter.text)
        ended = now()
        attachment.unlink(missing_ok=True)
        line = json.loads(done.stdout) if done.stdout else {"state": done.stderr.decode()}
        state = line.get("resend") or line["state"]  # The exit code is that of this sending.
        what = (letter.to, letter.label, digest(letter.text, letter.file))
        outcome = (done.returncode, state, done.stderr.decode())
        send = Send(self.name, self.owner, *what, began, ended, *outcome)
        self.record.sends.append(send)
        return send

    def fetch(
        self,
        seconds: float = 4,
        *,
        follow: bool = False,
        kill: bool = False,
        until: threading.Event | None = None,
    ) -> int:
        """A plain fetch gives up after `seconds` without progress; a follower is stopped then."""
        stopping = until or self.crew.stopping
        options = ["--follow"] if follow else ["--timeout", str(int(seconds))]
        began = now()
        with (
            (self.home / "stderr").open("ab") as errors,
            subprocess.Popen(
                [*self.line, "fetch", *options], stdout=subprocess.PIPE, stderr=errors
            ) as process,
        ):

            def end() -> None:
                stopping.wait(seconds)
                (process.kill if kill else process.terminate)()

            if follow:
                threading.Thread(target=end).start()
            for line in process.stdout or ():
                if line.endswith(b"\n"):
                    self.note(line)
        code = process.returncode
        self.record.fetches.append(
            Fetch(self.name, self.mailboxes, began, now(), code, follow, kill)
        )
        told_to_end = now() >= began + seconds or stopping.is_set()
        ended_as_asked = told_to_end if follow else code in (0, 5)
        ended_as_asked |= self.is_revoked and code == 3
        self.record.expect(ended_as_asked, "exit-code", f"{self.name}: fetch exited with {code}")
        return code

    def note(self, line: bytes) -> None:
        message = json.loads(line)
        if message["type"] == "message":
            file = Path(message["path"]).read_bytes() if message["path"] else b""
            names = {address: name for name, address in self.crew.addresses.copy().items()}
            where = (self.name, message["group"] or self.owner, names.get(message["from"], "?"))
            what = (message["id"], digest(message["text"], file), message["row"])
            self.record.shown.append(Shown(*where, *what, now()))


class Crew:
    def __init__(self, fleet: Fleet, seed: int, readers: int = 8, writers: int = 4) -> None:
        self.fleet, self.seed = fleet, seed
        self.addresses: dict[str, str] = {}
        self.labels = count()
        self.stopping = threading.Event()
        self.pool = ThreadPoolExecutor(32)
        self.jobs: list[Future[None]] = []
        self.readers = [Device(self, f"reader{number}") for number in range(readers)]
        self.writers = [Device(self, f"writer{number}") for number in range(writers)]
        self.twins = {writer: writer.restore("twin") for writer in self.writers}
        fleet.secrets.mailboxes += [reader.address for reader in self.readers]
        fleet.secrets.senders += [writer.address for writer in self.writers]
        self.admin, *self.members = self.readers[:6]

    def form_group(self) -> None:
        self.admin.must("group", "create", GROUP, *(m.address for m in self.members), "--wait")
        for member in (self.admin, *self.members):
            member.must("sync")
            member.must("group", "join", GROUP)
            member.mailboxes += (GROUP,)

    def guest(self, kind: str) -> Device:
        """A new worker who is no part of the steady load."""
        return Device(self, f"{kind}-{next(self.labels)}")

    def letter(self, draw: random.Random, to: str) -> Letter:
        label = f"m{next(self.labels)}"
        # Some texts straddle the size at which a message is cut into parts.
        length = draw.choice([draw.randrange(400)] * 9 + [draw.randrange(LONG_TEXT, 7000)])
        text = f"{PLAINTEXT} {label} {''.join(draw.choices(ALPHABET, k=length))}."
        size = draw.choice([100, 9_000, 32_768, 150_000]) if draw.random() < 0.06 else 0
        return Letter(to, label, text, PLAINTEXT.encode() + draw.randbytes(size) if size else b"")

    def start(self) -> None:
        for writer in self.writers:
            self.repeat(writer.name, 0.15, partial(self.write, writer))
        for number, reader in enumerate(self.readers):
            self.repeat(reader.name, 0.7, partial(self.read, reader, number % 2 == 1))
        for poster in self.readers[:3]:
            self.repeat(f"{poster.name} posts", 0.8, partial(self.post, poster))
        self.repeat("ports", 0.1, lambda _: self.fleet.secrets.ports.update(udp_ports()))

    def repeat(self, name: str, gap_seconds: float, step: Callable[[random.Random], None]) -> None:
        def loop() -> None:
            draw = random.Random(f"{self.seed} {name}")
            while not self.stopping.wait(draw.uniform(0, 2 * gap_seconds)):
                step(draw)

        self.jobs.append(self.pool.submit(loop))

    def write(self, writer: Device, draw: random.Random) -> None:
        letter = self.letter(draw, draw.choice(self.readers).name)
        saved = writer.send(letter).code == 0
        if not saved or draw.random() < 0.1:
            writer.send(letter)
        if draw.random() < 0.25:
            # The twin has no memory of the ID, so this resend really reaches the swarm.
            changed = Letter(letter.to, letter.label, f"{PLAINTEXT} changed")
            self.twins[writer].send(changed if saved and draw.random() < 0.5 else letter)

    def post(self, poster: Device, draw: random.Random) -> None:
        poster.send(self.letter(draw, GROUP))

    def read(self, reader: Device, follow: bool, draw: random.Random) -> None:
        if reader is self.readers[-1]:
            # One follower stays throughout, so it has to get over every fault by itself.
            reader.fetch(threading.TIMEOUT_MAX, follow=True)
        elif follow:
            reader.fetch(draw.uniform(5, 30), follow=True, kill=draw.random() < 0.5)
        else:
            reader.fetch()

    def find_groups(self) -> None:
        workers = {public_key(address) for address in self.addresses.copy().values()}
        stored: set[bytes] = set()
        for node in self.fleet.of("storage"):
            node.signal(SIGSTOP)  # A move could delete a segment meanwhile.
            for path in node.folder.glob("data/groups/*/*.segment"):
                stored |= stored_keys(path.read_bytes())
            node.signal(SIGCONT)
        self.fleet.record.expect(bool(stored & workers), "audit", "no worker's key is in any log")
        self.fleet.secrets.groups |= stored - workers

    def remove_a_member(self) -> None:
        if self.members[-1] not in self.readers[:4]:
            member = self.members.pop()
            member.mailboxes = (member.owner,)
            self.admin.must("group", "remove", GROUP, member.address, "--wait")
            self.fleet.record.removals.append(Removal(member.name, GROUP, now()))

    def vouch(self) -> None:
        """After a loss, the group's posts wait for this."""
        words = ("group", "vouch", GROUP, "--wait")
        wait_until("the admin's word", lambda: self.admin.run(*words).returncode == 0)

    def stop(self) -> None:
        self.stopping.set()
        for job in self.jobs:
            job.result()

    def empty_outboxes(self) -> None:
        for device in (*self.writers, *self.twins.values(), *self.readers):
            wait_until(f"the outbox of {device.name}", partial(self.synced, device))
        # Whatever left an outbox unseen is saved too, and is owed to its reader from now on.
        devices = {device.name: device for device in (*self.writers, *self.readers)}
        sends = self.fleet.record.sends
        saved = {send.label for send in sends if send.code == 0}
        for send in {s.label: s for s in sends if s.device in devices}.values():
            if send.label not in saved:
                device = devices[send.device]
                again = device.send(device.written[send.label], 30)
                self.fleet.record.expect(again.code == 0, "available", f"never saved: {again}")

    @staticmethod
    def synced(device: Device) -> bool:
        return device.run("sync").returncode == 0

    def read_everything(self, dropped: Sequence[Device] = ()) -> None:
        """Reads each mailbox to its end, and again from its start on a new device."""
        for reader in self.readers:
            restored = reader.restore("restored")
            restored.mailboxes = () if reader in dropped else reader.mailboxes
            for device in (reader, restored):
                code = device.fetch(30)
                self.fleet.record.expect(
                    code == 0, "available", f"{device.name}: last fetch {code}"
                )
