"""A home's mail."""

import json
import os
from collections.abc import Generator, Iterable
from contextlib import closing
from pathlib import Path
from typing import Self

from ._errors import BadInput, Error, OutcomeUnknown, PartlyQueued
from ._groups import Groups
from ._program import Program, options
from ._roll_calls import RollCalls
from ._values import Batch, Draft, Message, Received, StrPath, new_id, typed


class Client:
    """One home. It holds nothing open, and threads, processes and the command line may use the home at once.

    A `timeout` is in whole seconds, and by default the command line's. `program` replaces the one in the wheel.
    """

    def __init__(
        self, home: StrPath, *, passphrase_file: StrPath | None = None, program: StrPath | None = None
    ) -> None:
        self._program = Program(home, passphrase_file, program)
        self.groups = Groups(self._program)
        self.roll_calls = RollCalls(self._program)

    @classmethod
    def create(
        cls, home: StrPath, invite: StrPath, *, passphrase_file: StrPath | None = None, program: StrPath | None = None
    ) -> Self:
        """Makes a new identity. `invite` is a file or its text."""
        client = cls(home, passphrase_file=passphrase_file, program=program)
        client._program.run("init", *options(invite=invite))
        return client

    def address(self) -> str:
        return str(self._program.run("address").of("address")[0]["address"])

    def add_contact(self, name: str, address: str) -> None:
        self._program.run("contact", "add", "--", name, address)

    def send(
        self,
        to: str,
        text: str = "",
        *,
        file: StrPath | None = None,
        voice: StrPath | None = None,
        id: str | None = None,
        urgent: bool = False,
        reply: int | None = None,
        revise: bool = False,
        keep_location: bool = False,
        wait: bool = True,
        timeout: int | None = None,
    ) -> Message:
        """Returns once the message is saved, or with `wait=False` once it is queued and has been tried.

        `reply` is the row that it answers.
        With `revise`, other words under an `id` that has been used correct its message.
        """
        id = new_id() if id is None else id
        given = options(file=file, id=id, urgent=urgent, keep_location=keep_location, wait=wait, timeout=timeout)
        given += options(voice=voice, reply=reply, revise=revise)
        try:
            # An argument has a limit, so the text goes by standard input, and that rules `--` out.
            # A space, which the program trims, keeps a name from being taken for an option.
            return typed(Message, self._program.run("send", f" {to}", "-", *given, stdin=text).of("sent")[0])
        except Error as error:
            error.id = id
            raise

    def send_many(
        self,
        drafts: Iterable[Draft],
        *,
        revise: bool = False,
        keep_location: bool = False,
        wait: bool = True,
        timeout: int | None = None,
    ) -> Batch:
        """Like `send`, and far faster. A bad draft costs no other. `timeout` counts from the last progress."""
        lines = "".join(json.dumps(vars(draft), default=os.fspath) + "\n" for draft in drafts)
        given = options(json_lines=True, revise=revise, keep_location=keep_location, wait=wait, timeout=timeout)
        outcome = self._program.attempt("send", *given, stdin=lines)
        if not (totals := outcome.of("batch")):
            error = outcome.error()
            raise OutcomeUnknown(f"some are queued: {error}") if outcome.of("queued") else error
        bad = {line["line"] - 1: line["message"] for line in outcome.bad_lines}
        batch = Batch(totals[0]["queued"], totals[0]["saved"], bad)
        if not outcome.code:
            return batch
        error = outcome.error()
        # The exit code tells only of the bad lines.
        if isinstance(error, (BadInput, PartlyQueued)):
            is_in_doubt = wait and batch.saved < batch.queued
            error = OutcomeUnknown(f"not all are saved yet; {error}") if is_in_doubt else PartlyQueued(str(error))
        error.batch = batch
        raise error

    def correct(self, row: int, text: str, *, wait: bool = True, timeout: int | None = None) -> Message:
        """Gives a message of yours new words, and returns the correction. Repeating it is safe."""
        outcome = self._program.run("correct", str(row), "-", *options(wait=wait, timeout=timeout), stdin=text)
        return typed(Message, outcome.of("sent")[0])

    def withdraw(self, message: int | tuple[str, str], *, wait: bool = True, timeout: int | None = None) -> Message:
        """Takes back the message with that row, or that `(to, id)`. One that had not left is returned as cancelled."""
        which = [str(message)] if isinstance(message, int) else options(to=message[0], id=message[1])
        outcome = self._program.run("withdraw", *which, *options(wait=wait, timeout=timeout))
        return typed(Message, (outcome.of("sent") or outcome.of("cancelled"))[0])

    def got_it(self, row: int, *, wait: bool = True, timeout: int | None = None) -> None:
        """Tells the sender of an urgent message that a person has it. Call it only for a person's action."""
        self._program.run("got-it", str(row), *options(wait=wait, timeout=timeout))

    def resend(self, row: int) -> Message:
        """Queues a message again that has expired or was lost. It goes at any later call that connects."""
        return typed(Message, self._program.run("resend", str(row)).of("message")[0])

    def history(self, who: str, *, limit: int | None = None, before: int | None = None) -> list[Message]:
        """A conversation's last messages as they now stand, oldest first. It does not connect."""
        outcome = self._program.run("history", *options(limit=limit, before=before), "--", who)
        return [typed(Message, line) for line in outcome.of("message")]

    def follow(self, after: str = "start", *, downloads: StrPath | None = None) -> Generator[Received, None, None]:
        """All mail after that token, and then each message as it arrives. It waits out any outage."""
        return self._read(options(follow=True, after=after, downloads=downloads), endless=True)

    def fetch(
        self, after: str = "start", *, downloads: StrPath | None = None, timeout: int | None = None
    ) -> Generator[Received, None, None]:
        """Like `follow`, but ends once it has caught up."""
        return self._read(options(after=after, downloads=downloads, timeout=timeout), endless=False)

    def save(self, row: int, *, downloads: StrPath | None = None, timeout: int | None = None) -> Path | None:
        """Writes a message's file, fetching it if it is held. A long text is only fetched, and has no path."""
        outcome = self._program.run("save", *options(downloads=downloads, timeout=timeout), "--", str(row))
        return next((Path(line["path"]) for line in reversed(outcome.lines) if line.get("path")), None)

    def outbox(self) -> list[Message]:
        """The messages that are not saved, each with its state. They go at any later call that connects."""
        return [typed(Message, line) for line in self._program.run("outbox").of("message")]

    def search(self, words: str, *, limit: int | None = None, before: int | None = None) -> list[Message]:
        """The stored messages that have all the words, latest first: 50 unless `limit` says. `before` is a row."""
        outcome = self._program.run("search", "-", *options(limit=limit, before=before), stdin=words)
        return [typed(Message, line) for line in outcome.of("message")]

    def _read(self, given: list[str], *, endless: bool) -> Generator[Received, None, None]:
        with closing(self._program.stream("fetch", *given, endless=endless)) as lines:
            for line in lines:
                if line["type"] in ("message", "preview"):
                    yield typed(Received, line | {"preview": line["type"] == "preview"})
