"""Plants one violation at a time in a passing run's record, to show that each rule can fail."""

from collections.abc import Iterator
from dataclasses import replace

from check import REVOKED, Checker
from record import (
    Answer,
    Ban,
    Detour,
    Fetch,
    Lockout,
    Queue,
    Record,
    Removal,
    Repair,
    Spell,
    Tally,
    Unwanted,
)


def forgeries(record: Record) -> Iterator[tuple[str, Record]]:
    checker = Checker(record)
    # The first message of a restored device, and one that was written after that was saved.
    device = next(shown.device for shown in record.shown if shown.device.endswith(".restored"))
    # Either mailbox may be read first. Order holds within one, and its own posts are not owed.
    seen = [shown for shown in record.shown if shown.device == device]
    boxes = sorted({shown.mailbox for shown in seen})
    owed = [{send.label for send in checker.owed(device, (box,))} for box in boxes]
    mail = max(([shown for shown in seen if shown.label in labels] for labels in owed), key=len)
    first = min(mail, key=lambda shown: shown.row)
    last = max(mail, key=lambda shown: checker.attempts[shown.label][0].began)
    send = checker.saved[first.label]
    rest = [shown for shown in record.shown if shown is not first]
    swapped = replace(record, shown=[*rest, replace(first, row=last.row + 1)])
    stale = Fetch("nobody", (), 10, 11, 0)
    follower = Fetch(device, (first.mailbox,), 0, first.at, 0, follow=True)

    yield "saved", replace(record, shown=rest)
    yield "saved", replace(record, copies=[2])
    yield "visible", replace(record, shown=[*rest, replace(first, at=first.at + 3600)])
    yield "pushed", replace(record, fetches=[follower], spells=[Spell("calm", 0, first.at)])
    yield "ordered", swapped
    yield "real-time", swapped
    yield "once", replace(record, shown=[*record.shown, replace(first, row=0)])
    yield "intact", replace(record, shown=[*rest, replace(first, digest="other")])
    yield "intact", replace(record, shown=[*record.shown, replace(first, label="invented")])
    yield "honest", replace(record, spells=[Spell("no-quorum", 0, send.ended + 1)])
    yield "stale-end", replace(record, fetches=[stale], spells=[Spell("no-quorum", 0, 12)])
    yield "refused", replace(record, withdrawn=[first.label])
    yield "refused", replace(record, sends=[send, replace(send, code=3, ended=send.ended + 1)])
    yield "exit-code", replace(record, sends=[replace(send, state="queued")])
    other = replace(send, digest="other", began=send.ended + 1, ended=send.ended + 2)
    yield "exit-code", replace(record, sends=[send, other])
    yield "exit-code", replace(record, sends=[replace(send, code=2, state="failed")])
    yield "removed", replace(record, removals=[Removal(device, first.mailbox, 0)])

    # An hour before the run began, so that no real mail spoils the follower's idleness.
    early = replace(send, began=-3601, ended=-3600)
    served = replace(record, sends=[early], spells=[Spell("served", -3600, 0)])
    yield "pushed-idle", replace(served, fetches=[replace(follower, began=-3700)])
    yield "pushed-in-fault", replace(served, fetches=[replace(follower, began=-3610)])
    yield "honest", replace(record, spells=[Spell("no-room", 0, send.ended + 1)])
    yield "three-hops", replace(record, fetches=[], spells=[Spell("one-relay", 0, send.ended + 1)])
    yield "three-hops", Record(fetches=[stale], spells=[Spell("one-relay", 0, 12)])

    for rule, kind, command, code, verdict, output in (
        ("false-alarm", "quorum", "network status", 6, "failing", ""),
        ("missed-alarm", "no-spare", "network status", 0, "healthy", ""),
        ("missed-alarm", "no-quorum", "network status", 6, "degraded", ""),
        ("missed-alarm", "one-relay", "network status", 0, "failing", ""),
        ("accept-loss", "quorum", "network accept-loss swarm1 --yes", 0, "", ""),
        ("accept-loss", "quorum", "network accept-loss swarm1", 3, "", "add --yes"),
        ("ok-to-stop", "no-spare", "node ok-to-stop n8", 0, "", ""),
    ):
        answer = Answer(command, 10, 11, code, verdict, output)
        yield rule, Record(answers=[answer], spells=[Spell(kind, 0, 12)])

    backwards, short = (last.label, first.label), (first.label, "never shown")
    yield "outbox", replace(record, queues=[Queue(device, backwards)])
    yield "outbox", replace(record, queues=[Queue(device, short)])
    yield "outbox", replace(record, repairs=[Repair(device, backwards, "")])
    yield "salvaged", replace(record, repairs=[Repair(device, short, "", True, admitted=1)])
    yield "silent-loss", replace(record, repairs=[Repair(device, short, "")])
    yield "repair", Record(repairs=[Repair(device, (), "", doctor_complained=False)])
    yield "repair", Record(repairs=[Repair(device, (), "", key_kept=False)])
    yield "repair", Record(repairs=[Repair(device, (), "", codes=(0, 1, 0))])
    yield "repair", Record(repairs=[Repair(device, (), "", received=(first.digest,))])
    yield "repair", Record(repairs=[Repair(device, (), "", received=("a", "b"), held=("b", "a"))])
    yield "once", Record(repairs=[Repair(device, (), "", repeats=1)])
    yield "quota", Record(sends=[send], bans=[Ban("quota", send.device, 0, send.ended + 1)])
    yield "revoked", Record(shown=[first], bans=[Ban("revoked", device, 0, first.at + 1)])
    for lockout in (
        Lockout("send --wait", 3, REVOKED, True),
        Lockout("send", 4, REVOKED, True),
        Lockout("fetch", 5, REVOKED, True),
        Lockout("send --wait", 4, "no answer came", True),
        Lockout("send --wait", 4, REVOKED, False),
    ):
        yield "lockout", Record(lockouts=[lockout])
    yield "expired", Record(drops=[(1, 0)])
    yield "shared-id", Record(tallies=[Tally("shared-id", ("a", "b"), ("a",))])
    yield "low-data", Record(tallies=[Tally("low-data", (first.digest,), ())])
    yield "relays-only", Record(strays=[1])
    for rule in ("blocked", "removed", "dropped"):
        yield rule, Record(shown=[first], unwanted=[Unwanted(rule, device, first.label)])

    for rule, down, succeeded in (
        ("detour", "read", False),
        ("two-duties", "send", True),
        ("two-duties", "middle", True),
    ):
        yield rule, Record(detours=[Detour(device, "send", "send", down, succeeded)])


def caught(record: Record) -> list[tuple[str, bool]]:
    """For each planted violation, its rule and whether the checker named it."""
    return [
        (rule, any(violation.rule == rule for violation in Checker(forged).violations()))
        for rule, forged in forgeries(record)
    ]
