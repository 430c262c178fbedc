"""One of the clumsy worker's devices. Whatever it says is checked against the beliefs."""

import copy
import json
import shutil
import subprocess
from pathlib import Path

from beliefs import TEAM, UNSENT, Beliefs, Memory
from fleet import Json
from ledger import Answer, Person


class Laptop:
    def __init__(self, person: Person, beliefs: Beliefs) -> None:
        self.person, self.beliefs, self.memory = person, beliefs, Memory()
        self.name, self.owner, self.address = person.name, person.owner, person.address
        self.backup: Memory | None = None

    def run(self, *words: object, text: str = "") -> Answer:
        answer = self.person.run(*words, text=text)
        if words[0] == "fetch":
            self.take(answer.lines)
        return answer

    def start(self, *words: object) -> subprocess.Popen[str]:
        fleet = self.person.town.fleet
        program = self.person.program or [fleet.binary]
        line = [str(word) for word in (*program, "--json", "--home", self.person.home, *words)]
        self.note(f"starts {words}")
        # A file never fills, as a pipe would.
        with (fleet.root / f"{words[0]}.out").open("w") as out:
            return subprocess.Popen(line, cwd=fleet.root, stdout=out, stderr=out, text=True)

    def finish(self, fetch: subprocess.Popen[str]) -> None:
        fetch.wait()
        said = (self.person.town.fleet.root / "fetch.out").read_text()
        self.note(f"its fetch ends with {fetch.returncode}\n{said}")
        self.take([json.loads(line) for line in said.splitlines() if line[:1] == "{"])

    def note(self, what: str) -> None:
        with (self.person.town.fleet.root / "transcript").open("a") as transcript:
            transcript.write(f"## {self.name}: {what}\n")

    def take(self, lines: list[Json]) -> None:
        for line in lines:
            if line["type"] == "message":
                data = self.read(line["path"]) if line.get("path") else None
                self.beliefs.printed(self.name, self.memory, line, data)

    def read(self, path: str) -> bytes:
        return (self.person.town.fleet.root / path).read_bytes()

    def look(self) -> None:
        names = [line["address"] or line["name"] for line in self.person.must("history").lines]
        lists = [self.person.must("history", "--limit", 999, name).lines for name in names]
        self.beliefs.listed(self.name, self.memory, lists)

    def status(self) -> Json:
        return self.person.must("status").lines[0]

    def sync(self) -> Answer:
        """An admin who is asked for their word gives it, and syncs again."""
        answer = self.sync_once()
        if "wait for you as its admin" not in answer.said:
            return answer
        for line in self.person.must("group", "list").lines:
            if line["group"]["asks_your_word"]:
                self.run("group", "vouch", line["name"], "--wait", "--timeout", 6)
        return self.sync_once()

    def sync_once(self) -> Answer:
        answer = self.run("sync", "--timeout", 15)
        self.look()
        if answer.code == 0:
            left = [name for name, line in self.memory.lines.items() if line["state"] in UNSENT]
            self.beliefs.expect(not left, "told", f"{self.name}: sync succeeded, and left {left}")
        return answer

    def team(self) -> Json | None:
        """Its name is `team`, and then whatever was added by a rename."""
        groups = self.person.must("group", "list").lines
        return next((line for line in groups if line["name"].partition("+")[0] == TEAM), None)

    @property
    def backup_path(self) -> Path:
        return self.person.town.fleet.root / "backups" / self.name

    def back_up(self) -> None:
        self.note("is backed up")
        shutil.rmtree(self.backup_path, ignore_errors=True)
        sockets = shutil.ignore_patterns("*.socket")
        shutil.copytree(self.person.path, self.backup_path, ignore=sockets)
        self.backup = copy.deepcopy(self.memory)
        for name, line in self.memory.lines.items():
            self.beliefs.mail[name].is_backed_up |= line["state"] in UNSENT

    def go_back(self) -> None:
        if self.backup:
            self.note("goes back to its backup")
            shutil.rmtree(self.person.path)
            shutil.copytree(self.backup_path, self.person.path)
            self.memory = copy.deepcopy(self.backup)
