"""Plays stories of workers and operators, each on a network of its own, and judges the record.

The exit codes are those of run.py.
"""

import argparse
import random
import sys
from pathlib import Path

import story_budget
import story_devices
import story_followers
import story_groups
import story_intents
import story_operators
import story_storm
import story_upgrade
from fleet import Fleet
from ledger import Town
from record import Record
from sandbox import MEMORY, conclude, enter_sandbox, exit_with, noting_stuck, report, side_by_side

STORIES = {
    story.__name__: story
    for module in (
        story_storm,
        story_operators,
        story_groups,
        story_intents,
        story_devices,
        story_followers,
        story_budget,
    )
    for story in module.STORIES
}
UPGRADES = {story.__name__: story for story in story_upgrade.STORIES}


def play(binary: Path, first: Path, name: str, seed: int) -> int:
    """The network is founded by the program `first`."""
    root = enter_sandbox()
    fleet = Fleet(first, root, MEMORY, Record())
    town = Town(fleet)
    with noting_stuck(fleet):
        if name in UPGRADES:
            UPGRADES[name](town, binary)
        else:
            fleet.found()
            STORIES[name](town, random.Random(seed))
    for node in fleet.nodes:
        if node.process:
            node.process.kill()
            node.process.wait()
    for node in fleet.nodes + fleet.gone:
        fleet.search_files(node)
    ledger = town.ledger
    shown = sum(map(len, ledger.sights.values()))
    print(
        f"letters: {len(ledger.letters)}; shown: {shown}; fetches: {len(ledger.readings)}; ", end=""
    )
    print(f"answers checked: {town.checks}; searched: {fleet.searched_bytes / 1e6:.0f} MB")
    failed = report([*fleet.record.observed, *ledger.violations()])
    return conclude(1 if failed else 0 if all(ledger.planted().values()) else 2, root)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the swarmpost program")
    parser.add_argument("--latest", type=Path, help="the last release's, for the upgrades")
    parser.add_argument("--seed", type=int, default=1, help="picks faults and mail, not timing")
    parser.add_argument("--jobs", type=int, default=4, help="networks to run at once")
    parser.add_argument("--only", nargs="+", choices=[*STORIES, *UPGRADES], metavar="STORY")
    parser.add_argument("--but", nargs="+", default=[], choices=STORIES, metavar="STORY")
    options = parser.parse_args()
    founders = {
        **dict.fromkeys(STORIES, options.binary),
        **dict.fromkeys(UPGRADES, options.latest),
    }
    names = options.only or [name for name, founder in founders.items() if founder]
    names = [name for name in names if name not in options.but]
    if not all(founders[name] for name in names):
        parser.error("an upgrade needs --latest")
    if len(names) == 1:
        return play(options.binary.resolve(), founders[names[0]].resolve(), names[0], options.seed)
    return side_by_side({name: [*sys.argv, "--only", name] for name in names}, options.jobs)


if __name__ == "__main__":
    exit_with(main)
