"""The `group` commands."""

import json
from collections.abc import Iterable

from ._program import Program, options
from ._values import Group, GroupChange, GroupEvent, Member, typed

People = str | Iterable[str]


class Groups:
    """A change returns once it is in force, or with `wait=False` once it is queued and has been tried."""

    def __init__(self, program: Program) -> None:
        self._program = program

    def all(self) -> list[Group]:
        return [typed(Group, line | line["group"]) for line in self._program.run("group", "list").of("group")]

    def members(self, group: str) -> list[Member]:
        """Empty until the list has arrived. Of a group of over 200, only admins have it."""
        return [typed(Member, line) for line in self._program.run("group", "members", "--", group).of("member")]

    def log(self, group: str, *, limit: int = 50) -> list[GroupEvent]:
        outcome = self._program.run("group", "log", *options(limit=limit), "--", group)
        return [typed(GroupEvent, line) for line in outcome.of("group_event")]

    def create(
        self, name: str, people: People = (), *, announce: bool = False, wait: bool = True, timeout: int | None = None
    ) -> GroupChange:
        """With `announce`, only admins and posters may post."""
        return self._change(["create"], [name], people, announce=announce, wait=wait, timeout=timeout)

    def add(self, group: str, people: People, *, wait: bool = True, timeout: int | None = None) -> GroupChange:
        return self._change(["add"], [group], people, wait=wait, timeout=timeout)

    def remove(self, group: str, people: People, *, wait: bool = True, timeout: int | None = None) -> GroupChange:
        return self._change(["remove"], [group], people, wait=wait, timeout=timeout)

    def promote(self, group: str, people: People, *, wait: bool = True, timeout: int | None = None) -> GroupChange:
        return self._change(["admin", "add"], [group], people, wait=wait, timeout=timeout)

    def demote(self, group: str, people: People, *, wait: bool = True, timeout: int | None = None) -> GroupChange:
        return self._change(["admin", "remove"], [group], people, wait=wait, timeout=timeout)

    def add_posters(self, group: str, people: People, *, wait: bool = True, timeout: int | None = None) -> GroupChange:
        """Lets members post announcements and call rolls. They can change nothing."""
        return self._change(["poster", "add"], [group], people, wait=wait, timeout=timeout)

    def remove_posters(
        self, group: str, people: People, *, wait: bool = True, timeout: int | None = None
    ) -> GroupChange:
        return self._change(["poster", "remove"], [group], people, wait=wait, timeout=timeout)

    def rename(self, group: str, name: str, *, wait: bool = True, timeout: int | None = None) -> GroupChange:
        return self._change(["rename"], [group, name], wait=wait, timeout=timeout)

    def join(self, group: str, *, wait: bool = True, timeout: int | None = None) -> GroupChange:
        """Confirms a group whose inviter is not a contact, or sends the posts that `Group.waiting` is about."""
        return self._change(["join"], [group], wait=wait, timeout=timeout)

    def leave(self, group: str, *, close: bool = False, wait: bool = True, timeout: int | None = None) -> GroupChange:
        """The only admin of other members needs `close`, which ends the group."""
        return self._change(["leave"], [group], close=close, wait=wait, timeout=timeout)

    def confirm(self, group: str, *, wait: bool = True, timeout: int | None = None) -> GroupChange:
        """Makes the held changes that `Group.questions` describes."""
        return self._change(["confirm"], [group], wait=wait, timeout=timeout)

    def cancel(self, group: str, *, wait: bool = True, timeout: int | None = None) -> GroupChange:
        """Gives the held changes up. Posts that were held behind a removal then go, to that person too."""
        return self._change(["cancel"], [group], wait=wait, timeout=timeout)

    def _change(self, command: list[str], names: list[str], people: People = (), **given: object) -> GroupChange:
        people = [people] if isinstance(people, str) else list(people)
        # Arguments have a limit.
        words = ["group", *command, *options(json_people=bool(people), **given), "--", *names]
        outcome = self._program.run(*words, stdin=json.dumps(people) if people else "")
        return typed(GroupChange, outcome.of("group_changed")[0])
