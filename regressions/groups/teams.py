"""What the checks of groups share."""

import re
from typing import Any

from local_network import Worker, need


def team(worker: Worker, name: str = "team") -> dict[str, Any]:
    """What a device says of one group, or nothing if it has no such group."""
    lines = worker("group", "list").must().lines("group")
    return next((line["group"] for line in lines if line["name"] == name), {})


def change(worker: Worker, *words: object) -> None:
    """A change that is only set-up, and so must come into force."""
    worker("group", *words, "--wait").must()


def sync(*workers: Worker) -> None:
    for worker in workers:
        synced = worker("sync")
        need(synced.code in (0, 3), f"sync exited with {synced.code}: {synced.err[-200:]}")


def attend(*workers: Worker) -> list[int]:
    """Each syncs, and an admin whom that asks for their word gives it. Returns the exit codes of the syncs."""
    codes = []
    for worker in workers:
        synced = worker("sync")
        # A lost post that is being sent again is never called refused, though it waits for the admins too.
        resend_waits = synced.code == 4 and "`group vouch`" in synced.err
        need(synced.code in (0, 3) or resend_waits, f"sync exited with {synced.code}: {synced.err[-200:]}")
        codes.append(synced.code)
        for name in re.findall(r"Warning: (.+?): .*wait for you as its admin", synced.err):
            vouched = worker("group", "vouch", name, "--wait")
            need(vouched.code in (0, 3), f"vouch exited with {vouched.code}: {vouched.err[-200:]}")
    return codes


def events(worker: Worker, name: str = "team") -> list[tuple[str, list[str]]]:
    return [(line["event"], line["people"]) for line in worker("group", "log", name).must().lines("group_event")]
