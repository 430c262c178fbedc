"""Running the worker's program, and reading its JSON."""

import json
import logging
import os
import subprocess
import threading
from collections.abc import Generator, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from ._errors import BadInput, Error, Failed, OutcomeUnknown, PartlyQueued, Refused, Unreachable
from ._values import Line, StrPath

CARRIED = Path(__file__).parent / "bin" / ("swarmpost.exe" if os.name == "nt" else "swarmpost")
BY_EXIT_CODE: dict[int, type[Error]] = {
    1: Failed,
    2: BadInput,
    3: Refused,
    4: OutcomeUnknown,
    5: Unreachable,
    7: PartlyQueued,
}
log = logging.getLogger("swarmpost")


def options(**given: object) -> list[str]:
    """Each value is joined to its option, so that none can be taken for another."""
    named = {"--" + name.replace("_", "-"): value for name, value in given.items()}
    return [
        name if value is True else f"{name}={os.fspath(value) if isinstance(value, os.PathLike) else value}"
        for name, value in named.items()
        if value is not None and value is not False
    ]


@contextmanager
def starting() -> Iterator[None]:
    try:
        yield
    except ValueError as error:
        raise BadInput(str(error)) from error
    except OSError as error:
        raise Failed(f"cannot run the program: {error}") from error


def results(output: Iterable[bytes]) -> Iterator[Line]:
    # A kill can cut the last line short.
    return (json.loads(line) for line in output if line.endswith(b"\n"))


@dataclass
class Outcome:
    code: int = 0
    lines: list[Line] = field(default_factory=list)
    bad_lines: list[Line] = field(default_factory=list)
    complaints: list[str] = field(default_factory=list)

    def hear(self, standard_error: Iterable[bytes]) -> None:
        for raw in standard_error:
            try:
                notice = json.loads(raw)
            except ValueError:
                self.complaints += raw.decode(errors="replace").split()
                continue
            if notice["type"] == "error":
                self.complaints.append(notice["message"])
            elif notice["type"] == "bad_line":
                self.bad_lines.append(notice)
            elif notice["type"] != "need":
                # The program tells of lost or expired mail only once.
                log.warning("%s", notice.get("message", notice), extra={"notice": notice})

    def error(self, otherwise: type[Error] = OutcomeUnknown) -> Error:
        """A program that was killed, or crashed, may have done its work first."""
        kind = BY_EXIT_CODE.get(self.code, otherwise)
        return kind(" ".join(self.complaints) or f"the program ended with status {self.code}")

    def of(self, kind: str) -> list[Line]:
        return [line for line in self.lines if line["type"] == kind]


class Program:
    def __init__(self, home: StrPath, passphrase_file: StrPath | None, program: StrPath | None) -> None:
        self.path = os.fspath(program or CARRIED)
        self.options = options(home=Path(home).absolute(), json=True)
        self.passphrase = {"SWARMPOST_PASSPHRASE_FILE": os.path.abspath(passphrase_file)} if passphrase_file else {}

    def call(self, command: str, *words: str) -> tuple[list[str], dict[str, str]]:
        """A command line and its environment. Other users can read the first, so the words go by the second."""
        hidden = {f"SWARMPOST_ARGUMENT_{place}": word for place, word in enumerate(words)}
        line = [self.path, f"--hidden-arguments={len(words)}", *self.options, command]
        return line, os.environ | self.passphrase | hidden

    def attempt(self, *words: str, stdin: str = "") -> Outcome:
        line, environment = self.call(*words)
        with starting():
            ended = subprocess.run(line, input=stdin.encode(), capture_output=True, env=environment)
        outcome = Outcome(ended.returncode, list(results(ended.stdout.splitlines(keepends=True))))
        outcome.hear(ended.stderr.splitlines())
        return outcome

    def run(self, *words: str, stdin: str = "") -> Outcome:
        outcome = self.attempt(*words, stdin=stdin)
        if outcome.code:
            raise outcome.error()
        return outcome

    def stream(self, *words: str, endless: bool) -> Generator[Line, None, None]:
        pipe, outcome = subprocess.PIPE, Outcome()
        line, environment = self.call(*words)
        with starting():
            child = subprocess.Popen(line, stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe, env=environment)
        assert child.stdout and child.stderr
        # Raw, since Python aborts at its exit if a daemon thread holds a buffer's lock.
        notices = open(os.dup(child.stderr.fileno()), "rb", buffering=0)

        def hear() -> None:
            with notices:
                outcome.hear(notices)

        hearing = threading.Thread(target=hear, daemon=True)
        with child:
            try:
                hearing.start()
                yield from results(child.stdout)
                outcome.code = child.wait()
            finally:
                child.terminate()
        hearing.join()
        if outcome.code or endless:
            raise outcome.error(otherwise=Failed)
