"""What the clumsy worker's people were told, and what their devices must therefore hold.

It knows the manual and the commands' output, and nothing of how the client works.
"""

from collections import Counter
from dataclasses import dataclass, field
from itertools import combinations

from fleet import Json
from ledger import NEVER
from record import Record, now

TEAM = "team"
UNSENT = ("queued", "unknown", "refused")


@dataclass
class Mail:
    """`box` is a person or a group. The first word of `text` is its name, and is unique."""

    label: str
    author: str
    box: str
    text: str
    data: bytes
    written: float
    # When its sender was first told that it was saved.
    saved: float = NEVER
    # Whether the swarm must still have it, and whether it ever had a right not to.
    is_owed: bool = False
    was_gone: bool = False
    is_dropped: bool = False
    # Its sender was told that it certainly never left, and no backup has it queued.
    is_withdrawn: bool = False
    is_backed_up: bool = False
    # Those whom its sender had asked to remove, each with that person's `Beliefs.standing`.
    not_for: dict[str, int] = field(default_factory=dict)

    @property
    def name(self) -> str:
        return self.text.split()[0]


@dataclass
class Memory:
    """What one home has said and done. A backup copies it."""

    rows: dict[int, str] = field(default_factory=dict)
    lines: dict[str, Json] = field(default_factory=dict)
    printed: Counter[str] = field(default_factory=Counter)
    # `save` prints a long text, and `fetch` then need not.
    saved: set[str] = field(default_factory=set)
    wrote: list[str] = field(default_factory=list)
    deleted: set[str] = field(default_factory=set)
    removing: dict[str, int] = field(default_factory=dict)


class Beliefs:
    def __init__(self, record: Record) -> None:
        self.record, self.checks = record, 0
        self.mail: dict[str, Mail] = {}
        # The team's members whom nobody has tried to remove, and who have not tried to leave.
        self.steady: set[str] = set()
        # It rises whenever something is done that may rightly let that person in again.
        self.standing: Counter[str] = Counter()
        # Whom an admin was last told is no longer a "member", or no longer an "admin".
        self.ended: set[tuple[str, str]] = set()

    def expect(self, held: object, rule: str, detail: str) -> None:
        self.checks += 1
        self.record.expect(bool(held), rule, f"at {now():.1f} s: {detail:.500}")

    def told_saved(self, mail: Mail) -> None:
        mail.saved, mail.is_owed, mail.is_withdrawn = min(mail.saved, now()), True, False

    def give_up_all(self) -> None:
        for mail in self.mail.values():
            if mail.is_owed or mail.is_backed_up or not mail.is_withdrawn:
                mail.is_owed, mail.was_gone = False, True

    def may_return(self, person: str) -> None:
        self.standing[person] += 1
        self.ended -= {(person, "member")}

    def recognise(self, device: str, memory: Memory, line: Json) -> Mail | None:
        if not line["text"] and line["file"] and line["file"]["state"] == "deleted":
            # A long text that was lost with its file stays empty when that file is deleted.
            for name, was in memory.lines.items():
                is_same = (was["row"], was["id"], was["text"]) == (line["row"], line["id"], "")
                has_its_size = was["file"] and was["file"]["bytes"] == line["file"]["bytes"]
                if is_same and has_its_size and was["file"]["state"] in ("lost", "deleted"):
                    return self.mail[name]
        if not line["text"] and line["file"] and line["file"]["state"] not in ("here", "deleted"):
            # A long text comes with the file, so until then only its ID and its size tell.
            under_id = (mail for mail in self.mail.values() if mail.label == line["id"])
            size = line["file"]["bytes"]
            if mail := next((m for m in under_id if size == len(m.data or m.text.encode())), None):
                return mail
        mail = self.mail.get(line["text"].partition(" ")[0])
        self.expect(mail and mail.text == line["text"], "unchanged", f"{device} has {line}")
        return mail

    def printed(self, device: str, memory: Memory, line: Json, data: bytes | None) -> None:
        if not (mail := self.recognise(device, memory, line)):
            return
        memory.printed[mail.name] += 1
        self.expect(memory.printed[mail.name] == 1, "once", f"{device} printed {mail.name} again")
        is_new = mail.name not in memory.wrote and mail.name not in memory.deleted
        self.expect(is_new, "comes-back", f"{device} printed its own or deleted {mail.name}")
        self.expect(data in (None, mail.data), "unchanged", f"{device} wrote {mail.name} wrongly")
        self.number(device, memory, line["row"], mail)

    def number(self, device: str, memory: Memory, row: int, mail: Mail) -> None:
        """A message that is sent again after it was deleted may get a second row."""
        other = memory.rows.setdefault(row, mail.name)
        had = memory.lines.get(mail.name, {"row": row})["row"]
        is_steady = other == mail.name and (had == row or mail.name in memory.wrote)
        self.expect(is_steady, "row", f"{device}: {mail.name} was row {had}; row {row} was {other}")

    def listed(self, device: str, memory: Memory, conversations: list[list[Json]]) -> None:
        """Checks a device's whole history against all that is known."""
        reader, found = device.partition(".")[0], {}
        for lines in conversations:
            received = []
            for line in lines:
                if not (mail := self.recognise(device, memory, line)):
                    continue
                self.number(device, memory, line["row"], mail)
                if line["state"] == "received":
                    self.expect(mail.name not in found, "once", f"{device} has two {mail.name}")
                    self.check_arrival(device, reader, memory, mail)
                    received.append((line["row"], mail))
                was = memory.lines.get(mail.name, {"state": "queued"})["state"]
                if line["state"] == "saved" and was in UNSENT and mail.name in memory.wrote:
                    self.told_saved(mail)
                found[mail.name] = line
            self.check_order(device, received)
        for name in memory.lines.keys() - found.keys() - memory.deleted:
            self.expect(False, "vanished", f"{device} showed {name}, and no longer has it")
        memory.lines = found

    def check_arrival(self, device: str, reader: str, memory: Memory, mail: Mail) -> None:
        what = f"{device} has {mail.name}"
        self.expect(mail.box == reader or mail.box.startswith(TEAM), "misdelivered", what)
        self.expect(not mail.is_withdrawn, "withdrawn", what)
        self.expect(mail.name not in memory.deleted, "comes-back", what)
        self.expect(mail.not_for.get(reader) != self.standing[reader], "removed", what)

    def check_order(self, device: str, received: list[tuple[int, Mail]]) -> None:
        kept = [(row, mail) for row, mail in received if not mail.was_gone]
        for (upper_row, upper), (lower_row, lower) in combinations(kept, 2):
            what = f"{device} has {upper.name} (row {upper_row}) above {lower.name} ({lower_row})"
            self.expect(upper.written <= lower.saved, "order", what)
            self.expect(upper_row < lower_row or lower.written <= upper.saved, "row", what)

    def due(self, reader: str) -> list[Mail]:
        boxes = {reader, TEAM} if reader in self.steady else {reader}
        owed = (mail for mail in self.mail.values() if mail.is_owed and not mail.is_dropped)
        return [mail for mail in owed if mail.box in boxes and mail.author != reader]

    def check_complete(self, device: str, memory: Memory) -> None:
        """For a device that has fetched everything."""
        for mail in self.due(device.partition(".")[0]):
            if mail.name in memory.deleted:
                continue
            line, what = memory.lines.get(mail.name), f"{device} lacks {mail.name}"
            self.expect(line, "saved", f"{what}, under the ID {mail.label}")
            state = line["file"]["state"] if line and line["file"] else "here"
            if line:
                self.expect(state in ("here", "deleted"), "saved", f"{what}'s file: {state}")
        for name, line in memory.lines.items():
            is_whole = not line["file"] or line["file"]["state"] == "here"
            if line["state"] == "received" and not line["file"] and name not in memory.saved:
                self.expect(memory.printed[name], "printed", f"{device} never printed {name}")
            elif not is_whole:
                is_over = line["file"]["state"] in ("lost", "deleted")
                self.expect(is_over, "waiting", f"{device} still waits for {name}: {line['file']}")
