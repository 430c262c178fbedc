"""A seeded clumsy operator mishandles a network under load, and then follows its advice.

Saved mail must survive, and mail must flow again. The exit codes are those of run.py.
"""

import argparse
import random
import time
from dataclasses import replace
from functools import partial
from pathlib import Path

from blunders import WEIGHTS, Operator
from check import VISIBLE_SECONDS, Checker
from disasters import DISASTERS, drawn_by
from estate import Estate, say
from record import Record, Violation, now
from remedies import Mender
from sandbox import conclude, enter_sandbox, exit_with, noting_stuck, report
from workers import Crew, Device

ROUNDS = 3
REFUSED = 3
BLUNDERS_IN_A_ROUND = 7
DISASTER_ODDS = 0.2


def start_load(crew: Crew) -> None:
    """One reader follows, one polls, one polls and drops, and the rest are mostly offline."""
    poller, dropper, *_, follower = crew.readers

    def fetch_and_drop(_: random.Random) -> None:
        dropper.fetch()
        began = now()
        if dropper.run("drop", "--timeout", "4").returncode == REFUSED:
            return
        for label in [each.label for each in dropper.record.shown if each.device == dropper.name]:
            letters = (each.written[label] for each in crew.writers if label in each.written)
            if any(letter.may_have_parts for letter in letters):
                dropper.record.dropped_files.setdefault(label, began)

    for writer in crew.writers:
        crew.repeat(writer.name, 0.15, partial(crew.write, writer))
    crew.repeat(follower.name, 0.1, partial(crew.read, follower, True))
    crew.repeat(poller.name, 0.7, partial(crew.read, poller, False))
    crew.repeat(dropper.name, 1.5, fetch_and_drop)


def expect_service(crew: Crew, prober: Device, draw: random.Random) -> None:
    """The status is content, so a letter to each reader must be saved."""
    for reader in crew.readers:
        send = prober.send(crew.letter(draw, reader.name), 30)
        crew.fleet.record.expect(send.code == 0, "hidden-outage", str(send))
        if send.code:
            return


def exercise(estate: Estate, operator: Operator, seed: int, disaster: str | None) -> None:
    draw, mender = random.Random(f"{seed} fleet"), Mender(estate)
    estate.found()
    if more := [estate.create("storage") for _ in range(draw.choice([0, 0, 1, 2, 6]))]:
        estate.enrol(more, "admit")
    crew = Crew(estate, seed, readers=6, writers=2)
    prober = crew.guest("prober")
    start_load(crew)
    try:
        mender.mend()
        for _ in range(ROUNDS):
            if draw.random() < 0.4:
                estate.add_one_like(draw.choice(estate.identities))
            draw.choice(crew.readers[2:-1]).fetch()
            operator.begin_round()
            if disaster or draw.random() < DISASTER_ODDS:
                DISASTERS[disaster or draw.choice(drawn_by(seed))](operator, mender, crew)
                disaster = None
            else:
                operator.blunder_about(BLUNDERS_IN_A_ROUND)
                operator.finish_commands()
                mender.mend()
            expect_service(crew, prober, draw)
        say("a power cut, so that only what is on the disks counts")
        estate.stop(estate.nodes)
        for site in estate.nodes:
            estate.forget_memory(site)
        mender.mend()
    finally:
        crew.stop()
    crew.empty_outboxes()
    time.sleep(VISIBLE_SECONDS)
    crew.read_everything(dropped=crew.readers[1:2])
    estate.must("check")


def without_given_up(record: Record, gave_up_at: float) -> Record:
    """Mail from before an accepted loss is owed only if a restored device still finds it."""
    doubtful = {send.label for send in record.sends if send.began < gave_up_at}
    shown = {(each.device, each.label) for each in record.shown}
    skipped = [
        Violation("saved", f"{each.label} survived the loss, and {each.mailbox} never showed it")
        for each in record.shown
        if each.label in doubtful and (each.mailbox, each.label) not in shown
    ]
    repeated = Checker(record).once()
    return replace(
        record,
        sends=[send for send in record.sends if send.label not in doubtful],
        shown=[each for each in record.shown if each.label not in doubtful],
        observed=[*record.observed, *skipped, *(repeated if doubtful else ())],
    )


def judge(estate: Estate) -> int:
    record = estate.record
    estate.stop(estate.nodes)
    for log in estate.root.glob("logs/*"):
        record.expect(b"panicked at" not in log.read_bytes(), "panic", str(log))
    record.save(estate.root / "record.json")
    checker = Checker(without_given_up(record, estate.gave_up_at))
    print(f"saved and still owed: {len(checker.saved)}; messages shown: {len(record.shown)}")
    return int(report(checker.violations()))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the swarmpost program")
    parser.add_argument("--seed", type=int, default=1, help="picks blunders and mail, not timing")
    parser.add_argument("--without", nargs="+", default=[], choices=WEIGHTS, metavar="BLUNDER")
    parser.add_argument("--begin-with", choices=DISASTERS, metavar="DISASTER")
    options = parser.parse_args()
    root = enter_sandbox()
    estate = Estate(options.binary.resolve(), root, Record())
    operator = Operator(estate, options.seed, [n for n in WEIGHTS if n not in options.without])
    with noting_stuck(estate):
        exercise(estate, operator, options.seed, options.begin_with)
    return conclude(judge(estate), root)


if __name__ == "__main__":
    exit_with(main)
