"""The `roll-call` commands."""

from ._program import Program, options
from ._values import Board, BoardEntry, OrderVersion, RollCall, StrPath, typed


class RollCalls:
    """A post or an answer returns once it is saved, or with `wait=False` once it is queued and has been tried.

    Without a `number`, a call is chosen as on the command line: for a caller, their latest.
    """

    def __init__(self, program: Program) -> None:
        self._program = program

    def all(self) -> list[RollCall]:
        """As of the last fetch, oldest first."""
        return self._calls("list", None)

    def start(
        self,
        group: str,
        order: str = "",
        *,
        voice: StrPath | None = None,
        wait: bool = True,
        timeout: int | None = None,
    ) -> RollCall:
        return self._calls("start", None, group, order, voice=voice, wait=wait, timeout=timeout)[0]

    def remind(self, *, number: int | None = None, wait: bool = True, timeout: int | None = None) -> RollCall:
        """Shows the order again to those who have not answered it."""
        return self._calls("remind", number, wait=wait, timeout=timeout)[0]

    def correct(
        self,
        order: str = "",
        *,
        voice: StrPath | None = None,
        number: int | None = None,
        wait: bool = True,
        timeout: int | None = None,
    ) -> RollCall:
        """Gives the order new words, which every member is asked to answer."""
        return self._calls("correct", number, order, voice=voice, wait=wait, timeout=timeout)[0]

    def close(self, *, number: int | None = None, wait: bool = True, timeout: int | None = None) -> RollCall:
        """Takes the order off every member's screen. Calls for help still reach the board."""
        return self._calls("close", number, wait=wait, timeout=timeout)[0]

    def answer(
        self,
        *,
        needs_help: bool,
        note: str | None = None,
        position: tuple[float, float] | None = None,
        number: int | None = None,
        wait: bool = True,
        timeout: int | None = None,
    ) -> list[RollCall]:
        """`position` is a latitude and a longitude. Returns the calls that the answer went to."""
        place = position and f"{position[0]} {position[1]}"
        command = "need-help" if needs_help else "safe"
        return self._calls(command, number, note=note, position=place, wait=wait, timeout=timeout)

    def board(self, *, number: int | None = None, find: str | None = None, limit: int | None = None) -> Board:
        """It does not fetch: `Board.as_of` says when it was true. `limit` is for each state."""
        which = [] if number is None else [str(number)]
        outcome = self._program.run("roll-call", "board", *options(find=find, limit=limit), *which)
        line = outcome.of("board")[0]
        parts = {
            "call": typed(RollCall, line["call"]),
            "versions": [typed(OrderVersion, version) for version in line["versions"]],
            "people": [typed(BoardEntry, entry) for entry in outcome.of("board_entry")],
        }
        return typed(Board, line | parts)

    def _calls(self, command: str, number: int | None, *words: str, **given: object) -> list[RollCall]:
        which = [] if number is None else [str(number)]
        outcome = self._program.run("roll-call", command, *options(**given), "--", *which, *words)
        return [typed(RollCall, line) for line in outcome.of("roll_call")]
