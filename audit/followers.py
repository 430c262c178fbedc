"""People of a story who stay online, and how long their mail takes to show."""

import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager

from ledger import NEVER, VISIBLE_SECONDS, Letter, Person
from record import now

# How long to wait for late mail, so that a failure says how late it was.
PATIENCE_SECONDS = 30


@contextmanager
def running(person: Person, *words: str) -> Iterator[subprocess.Popen[str]]:
    """A command that goes on until it is interrupted. What it prints counts as seen."""
    fleet = person.town.fleet
    line = [*(person.program or [fleet.binary]), "--json", "--home", person.path, *words]
    with (fleet.root / f"{person.name}.stderr").open("a") as notes:
        process = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=notes, text=True)

    def watch() -> None:
        for each in process.stdout or ():
            person.see(json.loads(each))

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield process
    finally:
        code = process.poll()
        person.town.expect(code is None, "a client stays online", f"{person.name}: {code}")
        process.send_signal(signal.SIGINT)
        process.wait()
        watcher.join()


@contextmanager
def following(people: Iterable[Person]) -> Iterator[None]:
    with ExitStack() as stack:
        for person in people:
            stack.enter_context(running(person, "fetch", "--follow"))
        yield


def shown_at(person: Person, letter: Letter) -> float:
    return next((sight.at for sight in person.sights if sight.label == letter.label), NEVER)


def expect_promptly(
    people: list[Person], letters: list[Letter], when: str, not_before: float = 0
) -> None:
    """Each follower must show each of its letters in 5 s, or else by `not_before`."""
    due = [
        (person, letter)
        for person in people
        for letter in letters
        if letter.box in person.boxes and letter.author != person.owner and letter.saved < NEVER
    ]
    deadline = max(now(), not_before) + PATIENCE_SECONDS
    while now() < deadline and not all(person.has(letter) for person, letter in due):
        time.sleep(0.2)
    load, waits = f"load average {os.getloadavg()[0]:.0f}", []
    for person, letter in due:
        shown = shown_at(person, letter)
        waits.append(shown - letter.saved)
        is_prompt = shown <= max(letter.saved + VISIBLE_SECONDS, not_before)
        what = f"{when}: {person.name} waited {waits[-1]:.1f} s for {letter}; {load}"
        person.town.expect(is_prompt, "a follower has mail in time", what)
    print(f"{now():6.1f} s  {when}: {len(due)} shown within {max(waits):.1f} s; {load}", flush=True)
