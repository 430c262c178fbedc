"""Checks the five promises from outside, with only the shipped binary and its manual.

Exits with 0 if they held, 1 if not, and 2 if the audit itself could not reach a verdict.
"""

import argparse
import os
import shutil
import signal
import sys
import tempfile
import time
import traceback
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
from fleet import Fleet, StuckError
from outages import Outages
from record import Record, Spell, Violation, now
from shortages import Shortages
from transfers import Transfers
from verdicts import Verdicts
from wires import start_router
from workers import Crew

# No packet can leave these namespaces, and no process can outlive them.
UNSHARE = "unshare --map-root-user --net --pid --fork --kill-child --mount-proc"


def rest(fleet: Fleet) -> None:
    fleet.settle()
    began = now()
    time.sleep(VISIBLE_SECONDS + 1)
    fleet.record.spells.append(Spell("calm", began, now()))


def exercise(fleet: Fleet, seed: int, seconds: float, only: list[str], once: bool) -> None:
    fleet.found()
    crew = Crew(fleet, seed)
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
    violations = Checker(record).violations()
    for rule, total in Counter(violation.rule for violation in violations).items():
        print(f"FAILED {rule}: {total}")
        for violation in [violation for violation in violations if violation.rule == rule][:5]:
            print(f"    {violation.detail}")
    if violations:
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
    if os.getpid() != 1:
        os.execvp("unshare", [*UNSHARE.split(), sys.executable, *sys.argv])
    start_router()
    root = Path(tempfile.mkdtemp(prefix="swarmpost-audit-"))
    with tempfile.TemporaryDirectory(dir="/dev/shm") as runtime:
        fleet = Fleet(options.binary.resolve(), root, Path(runtime), Record())
        try:
            exercise(fleet, options.seed, options.seconds, options.only, options.once)
        except StuckError as error:
            status = fleet.command("network", "status").stdout
            fleet.record.observed.append(Violation("stuck", f"{error}\n{status}"))
        verdict = judge(fleet)
    if verdict:
        print(f"FAILED. The record, logs and disks are in {root}")
    else:
        shutil.rmtree(root)
        print("PASSED")
    return verdict


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:  # noqa: BLE001 - Python would exit with 1, which is a verdict.
        traceback.print_exc()
        sys.exit(2)
