"""Runs episodes and clumsy seeds, each on a network of its own. The exit codes are run.py's."""

import argparse
import sys

import clumsy
import clumsy_worker
import run as audit
from episodes import NAMES
from sandbox import side_by_side

# None of these times a follower through a fault, so they can share a busy machine.
QUICK = [
    "below_three",
    "only_one_good_copy",
    "damaged_disks",
    "power_cut",
    "directory_down",
    "grow_and_shrink",
    "lose_a_member",
    "three_disks_gone",
    "post_during_removal",
    "revoked_pass",
]
QUICK_SEEDS = range(6)
QUICK_WORKER_SEEDS = range(4)


def seeds(text: str) -> range:
    return range(*map(int, text.split("..")))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the swarmpost program")
    parser.add_argument("--seed", default="1", help="picks episodes' faults and mail, not timing")
    parser.add_argument("--jobs", type=int, default=4, help="networks to run at once")
    parser.add_argument("--library", help="the client's example `send`, for the clumsy worker")
    which = parser.add_mutually_exclusive_group()
    which.add_argument("--only", nargs="+", default=NAMES, choices=NAMES, metavar="EPISODE")
    which.add_argument("--clumsy", type=seeds, metavar="FIRST..END", help="clumsy seeds instead")
    which.add_argument("--workers", type=seeds, metavar="FIRST..END", help="the clumsy worker's")
    which.add_argument("--quick", action="store_true", help="a few episodes and clumsy seeds")
    options = parser.parse_args()

    numbers, workers = options.clumsy or range(0), options.workers or range(0)
    names = [] if numbers or workers else options.only
    if options.quick:
        names, numbers, workers = QUICK, QUICK_SEEDS, QUICK_WORKER_SEEDS
    runs = {f"clumsy {n}": [clumsy.__file__, options.binary, "--seed", str(n)] for n in numbers}
    library = ["--library", options.library] if options.library else []
    for n in workers:
        runs[f"worker {n}"] = [clumsy_worker.__file__, options.binary, "--seed", str(n), *library]
    for name in names:
        runs[name] = [audit.__file__, options.binary, "--seed", options.seed, "--once"]
        runs[name] += ["--only", name]

    return side_by_side(runs, options.jobs)


if __name__ == "__main__":
    sys.exit(main())
