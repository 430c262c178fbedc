"""How a run begins, in namespaces of its own, and how it ends with a verdict."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from fleet import Fleet, StuckError
from record import Violation
from wires import start_router

# No packet can leave these namespaces, and no process can outlive them.
UNSHARE = "unshare --map-root-user --net --pid --fork --kill-child --mount-proc"
MEMORY = Path("/dev/shm")


def enter_sandbox() -> Path:
    """Starts this program again inside, with a private MEMORY, and returns a new folder."""
    if os.getpid() != 1:
        os.execvp("unshare", [*UNSHARE.split(), sys.executable, *sys.argv])
    subprocess.run(["mount", "-t", "tmpfs", "memory", MEMORY], check=True)
    start_router()
    return Path(tempfile.mkdtemp(prefix="swarmpost-audit-"))


@contextmanager
def noting_stuck(fleet: Fleet) -> Iterator[None]:
    try:
        yield
    except StuckError as error:
        status = fleet.command("network", "status").stdout
        fleet.record.observed.append(Violation("stuck", f"{error}\n{status}"))


def report(violations: list[Violation]) -> bool:
    """Prints a few of each kind, and says whether there were any."""
    for rule, total in Counter(violation.rule for violation in violations).items():
        print(f"FAILED {rule}: {total}")
        for violation in [violation for violation in violations if violation.rule == rule][:5]:
            print(f"    {violation.detail}")
    return bool(violations)


def conclude(verdict: int, root: Path) -> int:
    if verdict:
        print(f"FAILED. The record, logs and disks are in {root}")
    else:
        shutil.rmtree(root, ignore_errors=True)
        print("PASSED")
    return verdict


def side_by_side(runs: dict[str, list[str]], jobs: int) -> int:
    """Runs these scripts with their arguments, and gives the worst verdict."""

    def run(name: str) -> int:
        began, line = time.monotonic(), [sys.executable, *runs[name]]
        done = subprocess.run(line, capture_output=True, text=True, check=False)
        took, load = time.monotonic() - began, os.getloadavg()[0]
        title = f"== {name}: exit code {done.returncode}, {took:.0f} s, load average {load:.0f}"
        print(f"{title}\n{done.stdout}{done.stderr}", flush=True)
        return done.returncode

    with ThreadPoolExecutor(jobs) as pool:
        codes = dict(zip(runs, pool.map(run, runs), strict=True))
    failed = [name for name, code in codes.items() if code]
    print(f"{len(codes) - len(failed)} of {len(codes)} passed; failed: {failed or 'none'}")
    return 1 if 1 in codes.values() else 2 if failed else 0


def exit_with(main: Callable[[], int]) -> None:
    try:
        sys.exit(main())
    except Exception:  # noqa: BLE001 - Python would exit with 1, which is a verdict.
        traceback.print_exc()
        sys.exit(2)
