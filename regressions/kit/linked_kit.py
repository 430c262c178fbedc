"""Linked devices and backups, through the command line. Needs regressions/kit on PYTHONPATH."""

import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from local_network import NET, ROOT, Worker, need, run, spawn


def blank(of: Worker) -> Worker:
    new = Worker.__new__(Worker)
    new.home, new.shown, new.address = Path(tempfile.mkdtemp(dir=ROOT)) / "home", [], of.address
    return new


def linked(old: Worker) -> Worker:
    new = blank(old)
    join = spawn(
        "--home",
        new.home,
        "--json",
        "device",
        "join",
        "--invite",
        NET / "invite",
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    assert join.stdout
    old("device", "link", json.loads(join.stdout.readline())["code"]).must()
    _, err = join.communicate(timeout=60)
    need(join.returncode == 0, err)
    return new


def phrase(of: Worker) -> str:
    return run("--home", of.home, "phrase").must().out


def backup(of: Worker) -> Path:
    file = Path(tempfile.mkdtemp(dir=ROOT)) / "backup"
    of("backup", file).must()
    return file


def from_backup(of: Worker, file: Path, words: str = "") -> Worker:
    new = blank(of)
    new("restore", "--backup", file, stdin=words or phrase(of)).must()
    return new


def settle(*devices: Worker) -> None:
    for device in devices * 3:
        device("sync")


def history(device: Worker, who: str) -> list[dict[str, Any]]:
    return device("history", who, "--limit", 5000).lines("message")
