"""A seeded clumsy worker mishandles mail, devices and a group.

All that anybody was told must agree with what each device ends up with. The exit codes are run.py's.
"""

import argparse
import time
from functools import partial
from pathlib import Path

from field_slips import FieldSlips
from fleet import Fleet
from group_slips import GroupSlips
from laptop import Laptop
from ledger import VISIBLE_SECONDS, Town
from record import Record
from sandbox import MEMORY, conclude, enter_sandbox, exit_with, noting_stuck, report
from scenes import at_once

STEPS = 90
WEIGHTS = {
    "write": 24,
    "write_by_library": 2,
    "fetch": 12,
    "sync": 6,
    "reuse_id": 7,
    "cancel": 2,
    "delete": 8,
    "low_data": 3,
    "save": 2,
    "drop": 3,
    "cut_sync": 4,
    "two_at_once": 2,
    "full_disk": 3,
    "back_up": 5,
    "go_back": 4,
    "restore_from_phrase": 2,
    "manage": 6,
    "cross": 4,
    "leave": 1,
    "answer": 2,
    "found_offline": 1,
    "stay_away": 1,
    "lose_swarm": 0.6,
}
# Earlier seeds draw as they always did.
FIELD_SEEDS_FROM = 1000
FIELD_WEIGHTS = {"backlog": 3, "many_windows": 6, "wrong_clock": 6, "integrate": 4}


def settle(slips: GroupSlips) -> None:
    """Everybody comes online, and stays until nothing is left to do."""

    def take_everything(laptop: Laptop) -> None:
        laptop.run("low-data", "off")
        laptop.sync()
        for name, line in laptop.memory.lines.items():
            if line["file"] and line["file"]["state"] == "waiting":
                slips.save_file(laptop, beliefs.mail[name], line)
        answer = laptop.run("fetch")
        beliefs.expect(answer.code == 0, "told", f"{laptop.name} cannot fetch: {answer.said}")
        laptop.look()
        beliefs.check_complete(laptop.name, laptop.memory)
        is_sound = not laptop.run("repair").lines[0]["rebuilt"]
        beliefs.expect(is_sound, "told", f"{laptop.name} calls its store damaged")

    beliefs = slips.beliefs
    for _ in range(2):
        for laptop in slips.laptops:
            slips.check_members(laptop)
    for laptop in slips.laptops:
        slips.answer(laptop)
    for _ in range(2):
        for laptop in slips.laptops:
            laptop.sync()
    time.sleep(VISIBLE_SECONDS)
    views = {laptop.name: slips.check_members(laptop) for laptop in slips.laptops}
    for laptop in slips.laptops:
        is_due = laptop.owner in beliefs.steady
        beliefs.expect(views[laptop.name] or not is_due, "closed", f"{laptop.name} has no group")
    beliefs.expect(len(set(views.values()) - {None}) <= 1, "agree", str(views))
    at_once(*(partial(take_everything, laptop) for laptop in slips.laptops))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the swarmpost program")
    parser.add_argument("--library", type=Path, help="the client's example `send`")
    parser.add_argument("--seed", type=int, default=1, help="picks slips and mail, not timing")
    every = WEIGHTS | FIELD_WEIGHTS
    parser.add_argument("--without", nargs="+", default=[], choices=every, metavar="SLIP")
    parser.add_argument("--only", nargs="+", default=[], choices=every, metavar="SLIP")
    options = parser.parse_args()
    drawn = every if options.seed >= FIELD_SEEDS_FROM else WEIGHTS
    drawn = {name: every[name] for name in options.only} or drawn
    weights = {name: weight for name, weight in drawn.items() if name not in options.without}
    root = enter_sandbox()
    fleet = Fleet(options.binary.resolve(), root, MEMORY, Record())
    fleet.log_level = "info"
    with noting_stuck(fleet):
        fleet.found()
        slips = FieldSlips(Town(fleet), options.seed, options.library and options.library.resolve())
        slips.found_team()
        for name in slips.draw.choices(list(weights), list(weights.values()), k=STEPS):
            laptop = slips.draw.choice(slips.laptops)
            laptop.note(name)
            getattr(slips, name)(laptop)
            laptop.look()
        settle(slips)
        print(f"messages: {len(slips.beliefs.mail)}; checks: {slips.beliefs.checks}")
    fleet.stop([node for node in fleet.nodes if node.process])
    return conclude(int(report(fleet.record.observed)), root)


if __name__ == "__main__":
    exit_with(main)
