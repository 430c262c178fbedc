#!/usr/bin/env python3
"""What a linked or restored device sends before any sync disappears, if a timer was on. The control syncs first."""

from linked_kit import history, linked, settle
from local_network import CONTROL, Worker, need, up, verdict, within

up()
old, friend, untimed, silent = Worker(), Worker(), Worker(), Worker()
for other in (friend, untimed, silent):
    old("timer", other.address, "2s").must()
old("timer", untimed.address, "off").must()
need(old.send(friend.address, "one"), "not saved")
need(within(30, lambda: not history(old, friend.address)), "the timer does not run")
devices = [old]
for add in (linked, Worker.restored):
    new = add(old)
    devices.append(new)
    if CONTROL:
        settle(new, old)
    need(new.send(friend.address, "secret") and new.send(untimed.address, "stays"), "not saved")


def kept(other: Worker) -> list[list[str]]:
    return [[line["text"] for line in history(device, other.address)] for device in devices]


def timers() -> list[int | None]:
    return [it("timer", silent.address).must().lines("timer")[0]["disappears_after"] for it in devices]


def is_right() -> bool:
    for device in devices:
        device("sync")
    return kept(untimed) == [["stays"] * 2] * 3 and not any(kept(friend)) and timers() == [2] * 3


held = within(30, is_right)
verdict(held, f"timed: {kept(friend)}; untimed: {kept(untimed)}; a bare address's timers: {timers()}")
