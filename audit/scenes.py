"""Steps that several stories share."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from fleet import Fleet, Node, wait_until
from ledger import VISIBLE_SECONDS, Person, Town

Result = TypeVar("Result")


def at_once(*steps: Callable[[], Result]) -> list[Result]:
    with ThreadPoolExecutor(len(steps)) as pool:
        return list(pool.map(lambda step: step(), steps))


def everyone_reads(*people: Person) -> None:
    """Waits until all that was saved is due."""
    time.sleep(VISIBLE_SECONDS + 0.1)
    at_once(*(person.catch_up for person in people))


def give_up_all(town: Town) -> None:
    for letter in town.ledger.letters.values():
        letter.given_up = True


def copy_image(source: Path, target: Path) -> None:
    """A directory node knows a copy by the birth of `progress`, which an image or a link keeps."""

    def copy(old: str, new: str) -> None:
        (os.link if Path(old).name == "progress" else shutil.copy2)(old, new)

    shutil.copytree(source, target, copy_function=copy)


def back_up(fleet: Fleet, nodes: list[Node], name: str) -> None:
    """Pauses them together, as a snapshot of their disks would."""
    for node in nodes:
        node.signal(signal.SIGSTOP)
    for node in nodes:
        shutil.rmtree(backup_of(fleet, node, name), ignore_errors=True)
        copy_image(node.folder / "data", backup_of(fleet, node, name))
    for node in nodes:
        node.signal(signal.SIGCONT)


def backup_of(fleet: Fleet, node: Node, name: str) -> Path:
    return fleet.root / "backups" / name / node.folder.name


def reboot(nodes: Iterable[Node]) -> None:
    for node in nodes:
        shutil.rmtree(node.runtime, ignore_errors=True)


def wipe(nodes: Iterable[Node]) -> None:
    for node in nodes:
        shutil.rmtree(node.folder / "data", ignore_errors=True)


def roll_back(fleet: Fleet, nodes: list[Node], name: str) -> None:
    wipe(nodes)
    for node in nodes:
        copy_image(backup_of(fleet, node, name), node.folder / "data")


def restore_machines(fleet: Fleet, nodes: list[Node], name: str) -> None:
    """Backups leave `keys` out, as docs/operator/nodes.md says."""
    fleet.stop(nodes)
    reboot(nodes)
    for node in nodes:
        shutil.rmtree(node.folder / "keys", ignore_errors=True)
    roll_back(fleet, nodes, name)
    fleet.start(nodes)


def mount_disk(folder: Path, size: str) -> None:
    folder.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "disk", folder], check=True)


def add_swarm(fleet: Fleet) -> list[list[Node]]:
    fleet.enrol([fleet.create("storage") for _ in range(6)], "admit")
    wait_until("a second swarm", lambda: len(fleet.swarms()) == 2)
    fleet.must("network", "status", "--wait", "2m")
    fleet.settle()
    return fleet.swarms()
