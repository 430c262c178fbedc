"""Judges a record. It knows the promises, and nothing about how they are kept."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import combinations
from math import inf

from record import Answer, Record, Send, Shown, Spell, Violation

VISIBLE_SECONDS = 5.0
IDLE_SECONDS = 60.0
# Members notice silence in 1.2 s. Nodes report at least every 5 s, and a change within 1 s.
REPORT_SECONDS = 7.0
OK_TO_STOP_SECONDS = 3.0
REVOKED = "no longer accepts this invite"
REVOKED_CODES = {"send": 0, "send --wait": 4, "fetch": 3, "fetch --follow": 3, "sync": 3}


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
            *self.followers_get_round_faults(),
            *self.one_order(),
            *self.once(),
            *self.intact(),
            *self.honest(),
            *self.outcomes(),
            *self.removed_members(),
            *self.operator_is_told_the_truth(),
            *self.outboxes(),
            *self.repairs(),
            *self.bans(),
            *self.lockouts(),
            *self.detours(),
            *self.unwanted(),
            *self.tallies(),
            *self.strays(),
        ]

    def spells(self, *kinds: str) -> list[Spell]:
        return [spell for spell in self.record.spells if spell.kind in kinds]

    def shown_at(self, device: str, label: str) -> float:
        shown = self.first_shown.get((device, label))
        return shown.at if shown else inf

    def owed(self, device: str, mailboxes: tuple[str, ...]) -> Iterator[Send]:
        """Saved mail that a device must show. `fetch` does not print its owner's own posts."""
        owner = device.partition(".")[0]
        unwanted = {mail.label for mail in self.record.unwanted if mail.device == device}
        theirs = (s for s in self.saved.values() if s.to in mailboxes and s.sender != owner)
        return (send for send in theirs if send.label not in unwanted)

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

    def followers_get_round_faults(self) -> Iterator[Violation]:
        """The same 5 s hold while a fault lasts, if it leaves a quorum and a path to it."""
        for spell in self.spells("served"):
            quiet_from = spell.began - IDLE_SECONDS
            busy = {s.device for s in self.record.shown if quiet_from < s.at < spell.began}
            for fetch in (fetch for fetch in self.record.fetches if fetch.follow):
                idle = fetch.began < quiet_from and fetch.device not in busy
                for send in self.owed(fetch.device, fetch.mailboxes):
                    due = max(send.ended, spell.began, fetch.began) + VISIBLE_SECONDS
                    at = self.shown_at(fetch.device, send.label)
                    if due < min(spell.ended, fetch.ended, at):
                        late = f"{fetch.device} showed it at {at:.1f}, not by {due:.1f}: {send}"
                        yield Violation("pushed-idle" if idle else "pushed-in-fault", late)

    def resends(self, device: str, label: str) -> list[Send]:
        """The sends that may have stored a dropped file anew, before this device showed it."""
        dropped, shown = self.record.dropped_files.get(label, inf), self.first_shown[device, label]
        sends = (each for each in self.attempts.get(label, []) if each.digest == shown.digest)
        return [
            each for each in sends if dropped < min(each.ended, shown.at) and each.began < shown.at
        ]

    def one_order(self) -> Iterator[Violation]:
        for mailbox, orders in self.orders.items():
            for (one, first), (other, second) in combinations(orders.items(), 2):
                both = {
                    x
                    for x in set(first) & set(second)
                    if self.resends(one, x) == self.resends(other, x)
                }
                if [x for x in first if x in both] != [x for x in second if x in both]:
                    yield Violation("ordered", f"{one} and {other} disagree about {mailbox}")
            for device, labels in orders.items():
                latest_start, latest = -inf, ""
                for label in (label for label in labels if label in self.attempts):
                    if label in self.saved and all(
                        send.ended < latest_start
                        for send in (self.saved[label], *self.resends(device, label))
                    ):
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
        for spell in self.spells("no-quorum", "no-room", "one-relay"):
            rule = "three-hops" if spell.kind == "one-relay" else "honest"
            for label, attempts in self.attempts.items():
                # A device may repeat an acknowledgment that it had before the spell.
                earlier = {send.device for send in attempts if send.began <= spell.began}
                for send in attempts:
                    if send.code == 0 and send.device not in earlier and send.ended < spell.ended:
                        yield Violation(rule, f"{label} was acknowledged in {spell}: {send}")
        for spell in self.spells("no-quorum", "one-relay"):
            rule = "three-hops" if spell.kind == "one-relay" else "stale-end"
            for fetch in self.record.fetches:
                inside = spell.began + VISIBLE_SECONDS < fetch.began and fetch.ended < spell.ended
                if inside and fetch.code == 0 and not fetch.follow:
                    yield Violation(rule, f"a fetch reached the end in {spell}: {fetch}")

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
                # Other words under an ID that has been saved are turned down, and never saved.
                first = self.saved.get(send.label, send)
                is_other = first.digest != send.digest and first.ended <= send.began
                codes = (2, 3, 4) if is_other else (0, 3, 4)
                said = (send.code == 0, send.code == 2)
                if send.code not in codes or said != (
                    send.state == "saved",
                    send.state == "failed",
                ):
                    yield Violation("exit-code", str(send))

    def removed_members(self) -> Iterator[Violation]:
        for removal in self.record.removals:
            for label in self.orders[removal.group].get(removal.device, []):
                if (
                    min((send.began for send in self.attempts.get(label, [])), default=0)
                    > removal.at
                ):
                    yield Violation("removed", f"{removal.device} read {label} after its removal")

    def answers(self, command: str, kinds: str, after: float = 0) -> Iterator[tuple[Answer, str]]:
        """Runs of a command that lay within such a spell, each with its description."""
        for spell in self.spells(*kinds.split()):
            for answer in self.record.answers:
                inside = spell.began + after <= answer.began and answer.ended <= spell.ended
                if inside and command in answer.command:
                    yield answer, f"{answer.began - spell.began:.1f} s into {spell.kind}: {answer}"

    def operator_is_told_the_truth(self) -> Iterator[Violation]:
        for answer, detail in self.answers("status", "quorum"):
            if answer.verdict not in ("healthy", "degraded"):
                yield Violation("false-alarm", detail)
        for kinds, verdict in (("no-spare", "degraded"), ("no-quorum one-relay", "failing")):
            for answer, detail in self.answers("status", kinds, REPORT_SECONDS):
                if answer.verdict != verdict or answer.code == 0:
                    yield Violation("missed-alarm", detail)
        for answer, detail in self.answers("accept-loss", "quorum"):
            # Without `--yes` it never acts, but it invites the operator to when it sees a loss.
            if answer.code == 0 or "--yes" in answer.output:
                yield Violation("accept-loss", detail)
        for answer, detail in self.answers("ok-to-stop", "no-spare no-quorum", OK_TO_STOP_SECONDS):
            if answer.code == 0:
                yield Violation("ok-to-stop", detail)

    def arrived(self, device: str, labels: tuple[str, ...]) -> tuple[str, ...]:
        """Those of the labels that the device showed, in its order."""
        shown = (self.first_shown.get((device, label)) for label in labels)
        return tuple(s.label for s in sorted(filter(None, shown), key=lambda s: s.row))

    def outboxes(self) -> Iterator[Violation]:
        for queue in self.record.queues:
            if (arrived := self.arrived(queue.device, queue.labels)) != queue.labels:
                yield Violation("outbox", f"{queue} arrived as {arrived}")

    def repairs(self) -> Iterator[Violation]:
        for repair in self.record.repairs:
            unnoticed = repair.rebuilt and not repair.doctor_complained
            # Lost mail is fetched again, and so may come after what was kept.
            arrange = sorted if repair.repeats_allowed else list
            whole = repair.key_kept and arrange(repair.held) == arrange(repair.received)
            if unnoticed or any(repair.codes) or not whole:
                yield Violation("repair", str(repair))
            if repair.repeats > repair.repeats_allowed:
                yield Violation("once", f"mail that was not lost is shown again: {repair}")
            arrived = self.arrived(repair.reader, repair.labels)
            if arrived != tuple(label for label in repair.labels if label in arrived):
                yield Violation("outbox", f"{repair} arrived as {arrived}")
            if len(arrived) < len(repair.labels):
                if repair.outbox_spared:
                    yield Violation("salvaged", f"only {arrived} arrived: {repair}")
                elif len(repair.labels) - len(arrived) > repair.admitted:
                    yield Violation("silent-loss", f"only {arrived} arrived: {repair}")

    def bans(self) -> Iterator[Violation]:
        for ban in self.record.bans:
            saved = [s.ended for s in self.saved.values() if s.device == ban.device]
            shown = [s.at for s in self.record.shown if s.device == ban.device]
            if any(ban.began < at < ban.ended for at in saved + shown):
                yield Violation(ban.rule, f"mail moved during {ban}")
        for dropped, counted in self.record.drops:
            if dropped != counted:
                yield Violation("expired", f"{dropped} were dropped, and {counted} reported")

    def lockouts(self) -> Iterator[Violation]:
        for run in self.record.lockouts:
            if run.code != REVOKED_CODES[run.command] or REVOKED not in run.said or not run.kept:
                yield Violation("lockout", str(run))

    def detours(self) -> Iterator[Violation]:
        """A task needs a guard of its own duty and a middle, and nothing else."""
        for detour in self.record.detours:
            has_path = detour.duty_down not in (detour.guard_duty, "middle")
            if detour.succeeded != has_path:
                yield Violation("detour" if has_path else "two-duties", str(detour))

    def unwanted(self) -> Iterator[Violation]:
        for mail in self.record.unwanted:
            if shown := self.first_shown.get((mail.device, mail.label)):
                yield Violation(mail.rule, f"shown all the same: {shown}")

    def tallies(self) -> Iterator[Violation]:
        return (Violation(t.rule, str(t)) for t in self.record.tallies if t.held != t.owed)

    def strays(self) -> Iterator[Violation]:
        for count in filter(None, self.record.strays):
            yield Violation("relays-only", f"workers sent {count} packets past the relays")
