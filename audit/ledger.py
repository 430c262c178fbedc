"""What people were told by the command line, and whether the promises allow it."""

import json
import shutil
import subprocess
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import combinations, count
from pathlib import Path

from fleet import Fleet, Json, StuckError
from privacy import PLAINTEXT, public_key
from record import Violation, now

VISIBLE_SECONDS = 5
NEVER = float("inf")
# The words that start a command, if they are not just the fleet's binary.
Program = tuple[str | Path, ...]


@dataclass(frozen=True)
class Answer:
    code: int
    lines: list[Json]
    # Everything that it printed.
    said: str


@dataclass
class Letter:
    """`box` is the name of a person or a group. `saved` is when its sender was first told so."""

    label: str
    author: str
    box: str
    written: float
    saved: float = NEVER
    withdrawn: bool = False
    given_up: bool = False
    send_code: int | None = None

    @property
    def text(self) -> str:
        return f"{PLAINTEXT} {self.label} é水"


@dataclass(frozen=True)
class Sight:
    label: str
    text: str
    author: str
    at: float


@dataclass(frozen=True)
class Reading:
    """A fetch that succeeded, and the mailboxes that it had to cover."""

    device: str
    boxes: frozenset[str]
    began: float
    ended: float


@dataclass
class Ledger:
    letters: dict[str, Letter] = field(default_factory=dict)
    sights: dict[str, list[Sight]] = field(default_factory=dict)
    readings: list[Reading] = field(default_factory=list)
    # When an admin was told that a person's removal from a group, for good, was in force.
    removals: dict[tuple[str, str], float] = field(default_factory=dict)

    def violations(self) -> list[Violation]:
        return [*self.shown_rightly(), *self.none_missed(), *self.in_one_order()]

    def shown_rightly(self) -> Iterator[Violation]:
        for device, sights in self.sights.items():
            reader = device.partition(".")[0]
            for label, times in Counter(sight.label for sight in sights).items():
                if times > 1:
                    yield Violation("once", f"{device} showed {label} {times} times")
            for sight in sights:
                letter = self.letters.get(sight.label)
                if not letter or (letter.text, letter.author) != (sight.text, sight.author):
                    yield Violation("once", f"{device} showed {sight}, which nobody wrote")
                elif letter.withdrawn:
                    yield Violation("honest", f"{device} showed the withdrawn {letter}")
                elif (
                    any(
                        letter.written > self.removals.get((letter.box, person), NEVER)
                        for person in (reader, letter.author)
                    )
                    and reader != letter.author
                ):
                    yield Violation("removed", f"{device} showed {letter}")

    def none_missed(self) -> Iterator[Violation]:
        missed: dict[tuple[str, str], Violation] = {}
        for reading in self.readings:
            reader, sights = reading.device.partition(".")[0], self.sights[reading.device]
            shown = {sight.label for sight in sights if sight.at <= reading.ended}
            for letter in self.letters.values():
                due = letter.box in reading.boxes and letter.saved + VISIBLE_SECONDS < reading.began
                if (
                    due
                    and letter.author != reader
                    and not (letter.given_up or letter.label in shown)
                ):
                    rule = "late" if any(s.label == letter.label for s in sights) else "saved"
                    detail = f"{reading} lacks {letter}"
                    missed.setdefault((reading.device, letter.label), Violation(rule, detail))
        return iter(missed.values())

    def in_one_order(self) -> Iterator[Violation]:
        orders: dict[tuple[str, str], str] = {}
        for device, sights in self.sights.items():
            letters = [self.letters[s.label] for s in sights if s.label in self.letters]
            letters = [each for each in letters if each.author != device.partition(".")[0]]
            for first, second in combinations(letters, 2):
                # Lost mail that goes again takes a new place among other authors' mail.
                may_have_moved = second.given_up and first.author != second.author
                if first.box == second.box and first is not second and not may_have_moved:
                    orders[first.label, second.label] = device
                    if second.saved < first.written:
                        yield Violation("ordered", f"{device} showed {first} before {second}")
                    elif other := orders.get((second.label, first.label)):
                        yield Violation("ordered", f"{device} and {other} differ on {first}")

    def planted(self) -> dict[str, bool]:
        """Breaks each rule in a small record, and says whether that was noticed."""
        a, b = Letter("a", "x", "g", 0, 1), Letter("b", "x", "g", 2, 3)
        sa, sb = Sight("a", a.text, "x", 4), Sight("b", b.text, "x", 4)
        letters, read = {"a": a, "b": b}, [Reading("y", frozenset("g"), 9, 10)]
        cases = {
            "once": Ledger(letters, {"y": [sa, sa]}),
            "saved": Ledger(letters, {"y": [sa]}, read),
            "late": Ledger(letters, {"y": [sa, Sight("b", b.text, "x", 11)]}, read),
            "ordered": Ledger(letters, {"y": [sb, sa]}),
            "removed": Ledger(letters, {"y": [sb]}, [], {("g", "y"): 1}),
            "honest": Ledger({"a": Letter("a", "x", "g", 0, withdrawn=True)}, {"y": [sa]}),
        }
        return {rule: any(v.rule == rule for v in it.violations()) for rule, it in cases.items()}


class Town:
    """Everybody on one network. Each command and its answer go to the file `transcript`."""

    def __init__(self, fleet: Fleet) -> None:
        self.fleet, self.ledger, self.labels = fleet, Ledger(), count(1)
        # By key, since an address has a short form and a long one.
        self.names: dict[bytes, str] = {}
        self.checks = 0

    def run(self, *words: object, text: str = "", program: Program = ()) -> Answer:
        began, line = now(), [str(word) for word in words]
        done = subprocess.run(
            [*(program or [self.fleet.binary]), "--json", *line],
            cwd=self.fleet.root,
            input=text,
            capture_output=True,
            text=True,
            check=False,
        )
        said = done.stdout + done.stderr
        with (self.fleet.root / "transcript").open("a") as transcript:
            transcript.write(f"{began:.1f}-{now():.1f} {' '.join(line)}: {done.returncode}\n{said}")
        self.fleet.record.expect(0 <= done.returncode <= 6, "exit-code", f"{line}: {said}")
        lines = [json.loads(each) for each in done.stdout.splitlines() if each[:1] == "{"]
        return Answer(done.returncode, lines, said)

    def must(self, *words: object, text: str = "", program: Program = ()) -> Answer:
        answer = self.run(*words, text=text, program=program)
        if answer.code:
            raise StuckError(f"{words}: {answer.code} {answer.said}")
        return answer

    def expect(self, held: object, what: str, evidence: object = "") -> None:
        self.checks += 1
        self.fleet.record.expect(bool(held), what, f"at {now():.0f} s: {evidence!s:.600}")

    def name(self, address: str) -> str:
        return self.names.get(public_key(address), "?")

    def people(self, names: str) -> list["Person"]:
        return [Person(self, name).begin("init") for name in names.split()]


class Person:
    """One home. `ann.copy` is another device of `ann`."""

    def __init__(self, town: Town, name: str) -> None:
        self.town, self.name, self.owner = town, name, name.partition(".")[0]
        self.home = Path("homes", name)
        self.path = town.fleet.root / self.home
        self.address = ""
        self.program: Program = ()
        # The mailboxes that each of its fetches must cover.
        self.boxes = {self.owner}
        self.sights = town.ledger.sights.setdefault(name, [])

    def begin(self, verb: str, phrase: str = "") -> "Person":
        self.must(verb, "--invite", self.town.fleet.invite, text=phrase)
        self.address = self.must("address").lines[0]["address"]
        self.town.names[public_key(self.address)] = self.owner
        self.town.fleet.secrets.mailboxes.append(self.address)
        return self

    def run(self, *words: object, text: str = "") -> Answer:
        return self.town.run("--home", self.home, *words, text=text, program=self.program)

    def must(self, *words: object, text: str = "") -> Answer:
        return self.town.must("--home", self.home, *words, text=text, program=self.program)

    def restored(self, suffix: str = "restored") -> "Person":
        phrase = self.must("phrase").lines[0]["phrase"]
        twin = Person(self.town, f"{self.owner}.{suffix}").begin("restore", phrase)
        twin.boxes = set(self.boxes)
        return twin

    def copied(self, suffix: str = "copy") -> "Person":
        twin = Person(self.town, f"{self.owner}.{suffix}")
        shutil.copytree(self.path, twin.path)
        twin.address, twin.boxes = self.address, set(self.boxes)
        twin.sights += self.sights
        return twin

    def send(self, to: "Person | str", seconds: int = 30) -> Letter:
        """With 0 seconds it only queues."""
        box, who = (to, to) if isinstance(to, str) else (to.owner, to.address)
        letter = Letter(f"m{next(self.town.labels)}", self.owner, box, now())
        self.town.ledger.letters[letter.label] = letter
        wait = ["--wait"] if seconds else []
        answer = self.run(
            "send", who, letter.text, "--id", letter.label, "--timeout", seconds, *wait
        )
        if seconds and answer.code == 0:
            letter.saved = now()
        letter.withdrawn = answer.code == 2
        letter.send_code = answer.code
        return letter

    def deliver(self, to: "Person | str") -> Letter:
        letter = self.send(to)
        self.town.expect(letter.saved < NEVER, "a send is saved", f"{self.name}: {letter}")
        return letter

    def flush(self, *letters: Letter) -> None:
        """Exit code 0 from `sync` says that these are saved."""
        answer = self.run("sync")
        self.town.expect(answer.code == 0, "sync empties the outbox", f"{self.name}: {answer.said}")
        for letter in letters if answer.code == 0 else ():
            letter.saved = min(letter.saved, now())

    def fetch(self, seconds: int = 30) -> Answer:
        began, boxes = now(), frozenset(self.boxes)
        answer = self.run("fetch", "--timeout", seconds)
        for line in answer.lines:
            self.see(line)
        if answer.code == 0:
            self.town.ledger.readings.append(Reading(self.name, boxes, began, now()))
        return answer

    def see(self, line: Json) -> None:
        if line["type"] == "message" and line["text"].startswith(PLAINTEXT):
            author = self.town.name(line["from"])
            self.sights.append(Sight(line["id"], line["text"], author, now()))

    def catch_up(self) -> Answer:
        answer = self.fetch()
        self.town.expect(answer.code == 0, "a fetch succeeds", f"{self.name}: {answer.said}")
        return answer

    def has(self, letter: Letter) -> bool:
        return any(sight.label == letter.label for sight in self.sights)

    def know(self, inviter: "Person") -> None:
        """A group's name works only once its inviter is a contact."""
        contacts = self.must("contact", "list").lines
        if not any(one["address"] == inviter.address and one["name"] for one in contacts):
            self.must("contact", "add", inviter.owner, inviter.address)

    def group(self, *words: "str | Person", seconds: int = 30) -> Answer:
        line = [word if isinstance(word, str) else word.address for word in words]
        if words[0] in ("create", "add") and self.owner != "stranger":
            for member in words:
                if isinstance(member, Person) and member.owner != self.owner:
                    member.know(self)
        return self.run("group", *line, "--wait", "--timeout", seconds)

    def change(self, *words: "str | Person") -> None:
        answer = self.group(*words)
        if answer.code:
            raise StuckError(f"{self.name}: group {words[:2]}: {answer.code} {answer.said}")

    def create(self, group: str, *members: "Person", announce: bool = False) -> None:
        self.change("create", group, *members, *(["--announce"] if announce else []))
        for member in (self, *members):
            member.boxes.add(group)

    def remove(self, group: str, member: "Person", seconds: int = 30) -> bool:
        member.boxes.discard(group)
        done = self.group("remove", group, member, seconds=seconds).code == 0
        if done:
            self.town.ledger.removals.setdefault((group, member.owner), now())
        return done

    def members(self, group: str) -> list[str]:
        lines = self.run("group", "members", group).lines
        return sorted(self.town.name(x["address"]) + "*" * x["admin"] for x in lines)
