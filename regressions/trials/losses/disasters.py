"""What these checks share: a swarm that burns, and what a member and a caller are shown."""

import shutil
import signal
import subprocess
from pathlib import Path
from typing import Any

from local_network import ROOT, Node, Worker, each, need, run, swarm_name, within
from rig import Machine, admit, wait_for_all_copies


def burn(members: list[Node]) -> None:
    """Every member loses its disk, and the operator accepts the loss."""
    name = swarm_name()
    for member in members:
        member.stop()
        shutil.rmtree(member.folder / "data")
    for member in members:
        member.start()
    need(within(90, lambda: run("network", "accept-loss", name, "--yes").code == 0), "the loss was not accepted")
    run("network", "status", "--wait", "60s").must()


def attend(admin: Worker, *groups: str) -> None:
    """What an admin is told to do after a loss."""
    admin("sync", "--timeout", 10)
    for name in groups:
        need(within(30, lambda: admin("group", "vouch", name, "--wait", "--timeout", 10).code == 0), "no vouching")
    admin("sync", "--timeout", 10)


def recording(seconds: int = 20) -> Path:
    file = ROOT / "talk.ogg"
    subprocess.run(
        [*f"ffmpeg -y -v error -f lavfi -i anoisesrc=d={seconds} -c:a libopus -b:a 12k".split(), file], check=True
    )
    return file


def open_orders(member: Worker) -> list[str]:
    return [call["text"] for call in member("roll-call", "list").must().lines("roll_call") if call["open"]]


def entry(caller: Worker, member: Worker) -> dict[str, Any]:
    entries = caller("roll-call", "board").must().lines("board_entry")
    return next(one for one in entries if one["address"] == member.address)


def burn_all_but(survivor: Machine, others: list[Machine]) -> None:
    """The survivor keeps its disk, and stays switched off. It is replaced, and the operator accepts the loss."""
    number = survivor.number()
    wait_for_all_copies([survivor, *others])
    each(lambda one: one.stop(signal.SIGKILL), [survivor, *others])
    for one in others:
        shutil.rmtree(one.data)
        one.start()
    need(within(30, lambda: run("node", "declare-lost", number).code == 0), "it was not declared lost")
    admit(Machine("t1"))
    need(within(90, lambda: run("network", "accept-loss", "all", "--yes").code == 0), "no loss was accepted")
    run("network", "status", "--wait", "60s").must()


def bring_back(survivor: Machine) -> None:
    survivor.start()
    need(within(90, lambda: len(list(survivor.data.glob("set-aside/*/handed-over"))) == 12), "a hand-over never ended")
