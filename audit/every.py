"""Runs each episode once, on a network of its own. The exit codes are those of run.py."""

import argparse
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import run as audit
from episodes import NAMES


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the swarmpost program")
    parser.add_argument("--seed", default="1", help="picks faults and mail, not timing")
    parser.add_argument("--jobs", type=int, default=4, help="networks to run at once")
    parser.add_argument("--only", nargs="+", default=NAMES, choices=NAMES, metavar="EPISODE")
    options = parser.parse_args()

    def run(episode: str) -> int:
        line = [sys.executable, audit.__file__, options.binary]
        line += ["--seed", options.seed, "--once", "--only", episode]
        began = time.monotonic()
        done = subprocess.run(line, capture_output=True, text=True, check=False)
        took, load = time.monotonic() - began, os.getloadavg()[0]
        title = f"== {episode}: exit code {done.returncode}, {took:.0f} s, load average {load:.0f}"
        print(f"{title}\n{done.stdout}{done.stderr}", flush=True)
        return done.returncode

    with ThreadPoolExecutor(options.jobs) as pool:
        codes = dict(zip(options.only, pool.map(run, options.only), strict=True))
    failed = [episode for episode, code in codes.items() if code]
    print(f"{len(codes) - len(failed)} of {len(codes)} passed; failed: {failed or 'none'}")
    return 1 if 1 in codes.values() else 2 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
