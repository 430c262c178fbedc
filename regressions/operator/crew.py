"""Workers of any release who send and fetch in the background, and a check of what they were told."""

import itertools
import json
import random
import threading
import time
from collections import Counter
from pathlib import Path

from fleet import run, say
from local_network import NET, PROGRAM, ROOT, each, within

_numbers = itertools.count()


class Person:
    def __init__(self, program=PROGRAM):
        self.name, self.program, self.busy = f"w{next(_numbers)}", program, threading.RLock()
        self.home = ROOT / self.name
        self.shown, self.files, self.notices, self.codes = [], {}, [], Counter()
        self("init", "--invite", NET / "invite").must()
        self.address = self("address").must().lines("address")[0]["address"]

    def __call__(self, *words, stdin=""):
        with self.busy:
            result = run("--home", self.home, "--json", *words, program=self.program, stdin=stdin)
        self.codes[words[0], result.code] += 1
        if result.code not in (0, 3, 4, 5):
            say(self.name, words[0], result.code, result.err[-300:])
        return result

    def take(self, result):
        for line in result.lines("message"):
            self.shown.append(line["text"])
            if line.get("path"):
                self.files[line["text"]] = Path(line["path"]).read_bytes()
        for line in result.err.splitlines():
            if line.startswith("{") and json.loads(line)["type"] in ("loss", "expired", "dropped", "failed"):
                self.notices.append(line)

    def fetch(self, timeout=3):
        with self.busy:
            self.take(self("fetch", "--timeout", timeout))
        return self.shown


class Crew:
    """Each person writes to the next, and to the group if there is one."""

    def __init__(self, people, group=None, gap=0.4):
        self.people, self.group, self.gap = people, group, gap
        self.sent, self.phase = [], "start"
        self._going, self._threads = False, []

    def send(self, sender, wait=True):
        text, words, body = f"{self.phase} {sender.name} {next(_numbers)}", [], None
        if self.group and sender in self.group and random.random() < 0.25:
            to, readers = "team", [other for other in self.group if other is not sender]
        else:
            readers = [self.people[(self.people.index(sender) + 1) % len(self.people)]]
            to = readers[0].address
        if random.random() < 0.15:
            body = random.randbytes(random.choice([3_000, 40_000, 300_000]))
            (ROOT / f"{sender.name}.bin").write_bytes(body)
            words += ["--file", ROOT / f"{sender.name}.bin"]
        if random.random() < 0.3:
            words += ["--id", text]
        phase = self.phase
        code = sender("send", to, text, *words, *(["--wait", "--timeout", 5] if wait else ["--timeout", 0])).code
        if code in (0, 3, 4):
            saved = wait and code == 0
            self.sent.append(
                dict(text=text, sender=sender, readers=readers, body=body, saved=saved, phase=phase, to=to)
            )

    def start(self):
        def work(person):
            while self._going:
                with person.busy:
                    self.send(person)
                if random.random() < 0.3:
                    person.fetch()
                time.sleep(self.gap)

        self._going = True
        self._threads = [threading.Thread(target=work, args=(person,), daemon=True) for person in self.people]
        for thread in self._threads:
            thread.start()
        return self

    def stop(self):
        self._going = False
        for thread in self._threads:
            thread.join()

    def missing(self, excused=lambda _: False):
        return [
            (
                one["text"],
                "saved" if one["saved"] else "queued",
                "post" if one["to"] == "team" else "direct",
                reader.name,
            )
            for one in self.sent
            for reader in one["readers"]
            if one["text"] not in reader.shown and not excused(one)
        ]

    def audit(self, patience=40, excused=lambda _: False):
        """What is wrong, once every outbox has had time to empty."""
        self.stop()

        def round_():
            each(lambda person: (person.take(person("sync", "--timeout", 5)), person.fetch(5)), self.people)
            return not self.missing(excused)

        within(patience, round_)
        wrong = {"missing": self.missing(excused), "twice": [], "other bytes": [], "out of order": []}
        for reader in self.people:
            wrong["twice"] += [text for text, count in Counter(reader.shown).items() if count > 1]
            last = {}
            for one in self.sent:
                if reader not in one["readers"] or one["text"] not in reader.shown:
                    continue
                if one["body"]:
                    if reader.files.get(one["text"]) != one["body"]:
                        wrong["other bytes"].append(one["text"])
                elif one["saved"]:
                    place, stream = reader.shown.index(one["text"]), (one["sender"].name, one["to"])
                    if place < last.get(stream, -1):
                        wrong["out of order"].append(one["text"])
                    last[stream] = place
        say("sends:", dict(Counter((one["phase"], one["saved"]) for one in self.sent)))
        return {kind: texts[:8] + [len(texts)] for kind, texts in wrong.items() if texts}
