"""Checks the five promises from outside, with only the shipped binary and its manual.

Exits with 0 if they held, 1 if not, and 2 if the audit itself could not reach a verdict.
"""

import argparse
import signal
import time
from collections import Counter
from itertools import cycle, takewhile
from pathlib import Path

import plants
from check import VISIBLE_SECONDS, Checker
from controls import Controls
from corners import Corners
from devices import Devices
from episodes import episodes_of
from faults import Faults
from fleet import Fleet
from outages import Outages
from record import Record, Spell, now
from sandbox import MEMORY, conclude, enter_sandbox, exit_with, noting_stuck, report
from shortages import Shortages
from transfers import Transfers
from verdicts import Verdicts
from workers import Crew


def rest(fleet: Fleet) -> None:
    fleet.settle()
    began = now()
    time.sleep(VISIBLE_SECONDS + 1)
    fleet.record.spells.append(Spell("calm", began, now()))


def exercise(fleet: Fleet, seed: int, seconds: float, only: list[str], once: bool) -> None:
    fleet.found()
    crew = Crew(fleet, seed)
    crew.form_group()
    faults = Faults(fleet, crew, seed)
    crashes = list(episodes_of(faults).values())
    usual = [*faults.draw.sample(crashes, len(crashes)), *episodes_of(Corners(crew, seed)).values()]
    named = {episode.__name__: episode for episode in (*usual, faults.every_disk_old)}
    for kind in (Outages, Transfers, Verdicts, Shortages, Devices, Controls):
        named |= episodes_of(kind(faults))
    chosen = [named[name] for name in only] or usual
    crew.find_groups()
    crew.start()
    try:
        rest(fleet)
        deadline = now() + seconds
        for episode in chosen if once else takewhile(lambda _: now() < deadline, cycle(chosen)):
            began = now()
            print(f"{began:6.1f} s  {episode.__name__}", flush=True)
            episode()
            fleet.record.spells.append(Spell(episode.__name__, began, now()))
            rest(fleet)
            faults.expect_placement()
            faults.count_copies()
        crew.find_groups()
        for node in fleet.nodes:
            fleet.search_running(node)
    finally:
        crew.stop()
    crew.empty_outboxes()
    time.sleep(VISIBLE_SECONDS)
    crew.read_everything()
    fleet.must("check")
    fleet.stop(fleet.nodes, signal.SIGTERM)


def judge(fleet: Fleet) -> int:
    record = fleet.record
    for node in fleet.nodes + fleet.gone:
        node.signal(signal.SIGSTOP)
        fleet.search_files(node)
    for store in fleet.root.glob("homes/*/*mail.db*"):
        record.observed.extend(fleet.secrets.search_store(str(store), store.read_bytes()))
    record.save(fleet.root / "record.json")
    print(f"sends by exit code: {dict(Counter(send.code for send in record.sends))}")
    print(f"fetches: {len(record.fetches)}; messages shown: {len(record.shown)}")
    print(f"refused and cancelled: {len(record.withdrawn)}; copies of probes: {record.copies}")
    print(f"searched for leaks: {fleet.searched_bytes / 1e6:.0f} MB")
    if report(Checker(record).violations()):
        return 1
    planted = plants.caught(record) + fleet.secrets.caught()
    planted.append(("a guard's own view of a worker", fleet.guards_seen > 0))
    missed = [rule for rule, caught in planted if not caught]
    print(f"planted violations: {len(planted)}; missed: {missed or 'none'}")
    return 2 if missed else 0


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the swarmpost program")
    parser.add_argument("--seed", type=int, default=1, help="picks faults and mail, not timing")
    parser.add_argument("--seconds", type=float, default=200, help="how long to start new faults")
    parser.add_argument("--only", nargs="+", default=[], help="episodes to run, in order")
    parser.add_argument("--once", action="store_true", help="run each once, whatever the time")
    options = parser.parse_args()
    root = enter_sandbox()
    fleet = Fleet(options.binary.resolve(), root, MEMORY, Record())
    with noting_stuck(fleet):
        exercise(fleet, options.seed, options.seconds, options.only, options.once)
    return conclude(judge(fleet), root)


if __name__ == "__main__":
    exit_with(main)
