"""Judges a record. It knows the promises, and nothing about how they are kept."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import combinations
from math import inf

from record import Record, Send, Shown, Violation

VISIBLE_SECONDS = 5.0


class Checker:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.attempts: dict[str, list[Send]] = defaultdict(list)
        self.saved: dict[str, Send] = {}
        for send in sorted(record.sends, key=lambda send: send.ended):
            self.attempts[send.label].append(send)
            if send.code == 0:
                self.saved.setdefault(send.label, send)
        self.first_shown: dict[tuple[str, str], Shown] = {}
        for shown in record.shown:
            self.first_shown.setdefault((shown.device, shown.label), shown)
        # Rows give the order of arrival. Printing does not, because a file waits until it is whole.
        self.orders: dict[str, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
        for shown in sorted(self.first_shown.values(), key=lambda shown: shown.row):
            self.orders[shown.mailbox][shown.device].append(shown.label)

    def violations(self) -> list[Violation]:
        return [
            *self.record.observed,
            *self.saved_mail_is_shown(),
            *self.followers_keep_up(),
            *self.one_order(),
            *self.once(),
            *self.intact(),
            *self.honest(),
            *self.outcomes(),
            *self.removed_members(),
        ]

    def shown_at(self, device: str, label: str) -> float:
        shown = self.first_shown.get((device, label))
        return shown.at if shown else inf

    def owed(self, device: str, mailboxes: tuple[str, ...]) -> Iterator[Send]:
        """Saved mail that a device must show. `fetch` does not print its owner's own posts."""
        owner = device.partition(".")[0]
        return (s for s in self.saved.values() if s.to in mailboxes and s.sender != owner)

    def saved_mail_is_shown(self) -> Iterator[Violation]:
        """A fetch that succeeds has shown all that was saved 5 s before it began."""
        for count in self.record.copies:
            if count < 3:
                yield Violation("saved", f"a probe was acknowledged with {count} copies written")
        complete = defaultdict(list)
        for fetch in self.record.fetches:
            if fetch.code == 0 and not fetch.follow:
                complete[fetch.device, fetch.mailboxes].append(fetch)
        for (device, mailboxes), fetches in complete.items():
            for send in self.owed(device, mailboxes):
                due = min(
                    (f.ended for f in fetches if f.began > send.ended + VISIBLE_SECONDS),
                    default=inf,
                )
                at = self.shown_at(device, send.label)
                if at > due:
                    rule = "saved" if at == inf else "visible"
                    yield Violation(rule, f"{device} reached the end at {due:.1f} without {send}")

    def followers_keep_up(self) -> Iterator[Violation]:
        """While nothing is wrong, `fetch --follow` shows a saved message within 5 s."""
        calms = [spell for spell in self.record.spells if spell.kind == "calm"]
        for fetch in (fetch for fetch in self.record.fetches if fetch.follow):
            for send in self.owed(fetch.device, fetch.mailboxes):
                for calm in calms:
                    due = max(send.ended, calm.began, fetch.began) + VISIBLE_SECONDS
                    at = self.shown_at(fetch.device, send.label)
                    if due < min(calm.ended, fetch.ended, at):
                        late = f"{fetch.device} showed it at {at:.1f}, not by {due:.1f}: {send}"
                        yield Violation("pushed", late)
                        break

    def one_order(self) -> Iterator[Violation]:
        for mailbox, orders in self.orders.items():
            for (one, first), (other, second) in combinations(orders.items(), 2):
                both = set(first) & set(second)
                if [x for x in first if x in both] != [x for x in second if x in both]:
                    yield Violation("ordered", f"{one} and {other} disagree about {mailbox}")
            for device, labels in orders.items():
                latest_start, latest = -inf, ""
                for label in (label for label in labels if label in self.attempts):
                    if label in self.saved and self.saved[label].ended < latest_start:
                        detail = f"{device} has {label} after {latest}, which was written later"
                        yield Violation("real-time", detail)
                    began = min(send.began for send in self.attempts[label])
                    latest_start, latest = max((latest_start, latest), (began, label))

    def once(self) -> Iterator[Violation]:
        """Only a `kill -9` may repeat a line, and then under the same row."""
        for shown in self.record.shown:
            first = self.first_shown[shown.device, shown.label]
            if shown is not first and not (shown.row == first.row and self.was_killed(first)):
                yield Violation("once", f"shown again: {shown}")

    def was_killed(self, shown: Shown) -> bool:
        return any(
            fetch.killed and fetch.device == shown.device and fetch.began <= shown.at <= fetch.ended
            for fetch in self.record.fetches
        )

    def intact(self) -> Iterator[Violation]:
        """What is shown is what was first sent under that ID, whatever later sends said."""
        for shown in self.record.shown:
            sent = [(s.sender, s.to, s.digest) for s in self.attempts.get(shown.label, [])]
            if sent[:1] != [(shown.sender, shown.mailbox, shown.digest)]:
                yield Violation("intact", f"nobody sent {shown}")

    def honest(self) -> Iterator[Violation]:
        for spell in (spell for spell in self.record.spells if spell.kind == "no-quorum"):
            for label, attempts in self.attempts.items():
                # A device may repeat an acknowledgment that it had before the spell.
                earlier = {send.device for send in attempts if send.began <= spell.began}
                for send in attempts:
                    if send.code == 0 and send.device not in earlier and send.ended < spell.ended:
                        yield Violation("honest", f"{label} was acknowledged by two nodes: {send}")
            for fetch in self.record.fetches:
                inside = spell.began + VISIBLE_SECONDS < fetch.began and fetch.ended < spell.ended
                if inside and fetch.code == 0 and not fetch.follow:
                    yield Violation("stale-end", f"two nodes said that was the end: {fetch}")

    def outcomes(self) -> Iterator[Violation]:
        for shown in self.record.shown:
            if shown.label in self.record.withdrawn:
                yield Violation("refused", f"refused and cancelled, yet shown: {shown}")
        for attempts in self.attempts.values():
            for before, after in combinations(attempts, 2):
                doubted = before.device == after.device and before.state in ("unknown", "saved")
                if doubted and after.code == 3:
                    yield Violation("refused", f"refused after {before.state}: {after}")
            for send in attempts:
                if send.code not in (0, 3, 4) or (send.code == 0) != (send.state == "saved"):
                    yield Violation("exit-code", str(send))

    def removed_members(self) -> Iterator[Violation]:
        for removal in self.record.removals:
            for label in self.orders[removal.group].get(removal.device, []):
                if (
                    min((send.began for send in self.attempts.get(label, [])), default=0)
                    > removal.at
                ):
                    yield Violation("removed", f"{removal.device} read {label} after its removal")
