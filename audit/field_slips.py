"""What the field does to the clumsy worker: backlogs on bad links, many windows, wrong clocks."""

import json
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import cached_property, partial
from pathlib import Path

from beliefs import Mail
from fleet import Json
from group_slips import GroupSlips
from laptop import Laptop
from ledger import VISIBLE_SECONDS
from scenes import at_once
from wires import Link

DAY = 86_400
CLOCK_SHIM = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += atoll(getenv("CLOCK_ERROR"));
    return result;
}
"""


class FieldSlips(GroupSlips):
    had_backlog = False

    @cached_property
    def link(self) -> Link:
        return Link(0)

    @cached_property
    def clock_shim(self) -> Path:
        path = self.town.fleet.root / "clock.so"
        line = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", str(path)]
        subprocess.run(line, input=CLOCK_SHIM, text=True, check=True)
        return path

    @contextmanager
    def under(self, laptop: Laptop, *prefix: str) -> Iterator[None]:
        laptop.person.program = (*prefix, self.town.fleet.binary)
        try:
            yield
        finally:
            laptop.person.program = ()

    def pile_up(self, laptop: Laptop, other: Laptop) -> list[Mail]:
        """Over 100 messages, of which a few may have files. Returns the plain texts."""
        texts = []
        for number in range(self.draw.randrange(105, 140)):
            mail = self.compose(other, laptop.owner)
            if number % 30:
                mail.text, mail.data = f"{mail.name} {self.draw.randbytes(700).hex()}", b""
                texts.append(mail)
            self.send(other, mail, online=False)
        other.sync()
        return texts

    def cut_catch_up(self, laptop: Laptop) -> None:
        if self.draw.random() < 0.5:
            self.low_data(laptop)
        enough = self.link.carried("down") + self.draw.randrange(40_000, 90_000)
        with self.under(laptop, *self.link.machine.enter):
            syncs = [laptop.start("sync") for _ in range(self.draw.choice([1, 1, 2]))]
        for sync in syncs:
            while sync.poll() is None and self.link.carried("down") < enough:
                time.sleep(0.02)
            sync.kill()
            sync.wait()
        laptop.look()

    def fetch_beside_upload(self, laptop: Laptop) -> list[Json]:
        """The upload is slow, so that its process has the transfers all the while."""
        upload = self.compose(laptop, self.someone_else(laptop))
        upload.data = b"file" + self.draw.randbytes(400_000)
        with ThreadPoolExecutor() as pool:
            with self.under(laptop, *self.link.machine.enter):
                enough = self.link.carried("up") + 20_000
                sending = pool.submit(self.send, laptop, upload, online=True)
                while not sending.done() and self.link.carried("up") < enough:
                    time.sleep(0.02)
            fetched = laptop.run("fetch").lines
            sending.result()
        return fetched

    def backlog(self, laptop: Laptop) -> None:
        """It grows past 200 while a catch-up on a slow link is cut twice. One is enough for a seed."""
        if self.had_backlog:
            return
        self.had_backlog = True
        other, texts = self.correspondent(laptop), []
        laptop.run("fetch")
        losses = laptop.status()["losses"]
        for _ in range(2):
            texts += self.pile_up(laptop, other)
            self.link.limit(self.draw.choice([15_000, 40_000]))
            self.cut_catch_up(laptop)
        time.sleep(VISIBLE_SECONDS)
        fetched = self.fetch_beside_upload(laptop)
        laptop.look()
        names = [mail.name for mail in texts if mail.name in laptop.memory.lines]
        rows = [laptop.memory.lines[name]["row"] for name in names]
        printed = [line["row"] for line in fetched if line.get("row") in rows]
        self.beliefs.expect(rows == sorted(rows), "row", f"{laptop.name}'s backlog has {rows}")
        self.beliefs.expect(printed == sorted(printed), "order", f"{laptop.name} printed {printed}")
        is_told = laptop.status()["losses"] == losses
        self.beliefs.expect(
            is_told, "told", f"{laptop.name} was told of a loss, and there was none"
        )

    def many_windows(self, laptop: Laptop) -> None:
        """No command may fail because another is using the home."""

        def run(*words: object) -> None:
            answer = laptop.run(*words)
            self.beliefs.expect(answer.code != 1, "shared", f"{laptop.name} {words}: {answer.said}")

        def write(mail: Mail, online: bool) -> None:
            code = self.send(laptop, mail, online)
            self.beliefs.expect(code in (0, 3, 4), "shared", f"{laptop.name}'s send exits {code}")

        other = self.correspondent(laptop)
        for _ in range(3):
            self.send(other, self.compose(other, laptop.owner), online=True)
        commands = ["fetch", "fetch", "sync", "status", "outbox", "history", "repair"]
        steps: list[Callable[[], None]] = [partial(run, word) for word in commands]
        for _ in range(4):
            mail = self.compose(laptop, self.someone_else(laptop))
            steps.append(partial(write, mail, self.draw.random() < 0.5))
        at_once(*self.draw.sample(steps, len(steps)))

    def wrong_clock(self, laptop: Laptop) -> None:
        """It is right again afterwards, so the device also sees it jump."""
        error = self.draw.choice([-400 * DAY, -20 * DAY, -3600, 3600, 20 * DAY, 4000 * DAY])
        laptop.note(f"its clock is {error} s out")
        with self.under(laptop, "env", f"LD_PRELOAD={self.clock_shim}", f"CLOCK_ERROR={error}"):
            for step in self.draw.choices([self.write, self.fetch, self.sync, self.save], k=3):
                step(laptop)
                laptop.look()

    def integrate(self, laptop: Laptop) -> None:
        """A program sends labelled letters, each twice, and takes what is new."""
        if not self.library:
            return
        root, calls = self.town.fleet.root, []
        letters = [self.compose(laptop, self.someone_else(laptop)) for _ in range(2)]
        for mail in letters:
            text, data = root / f"{mail.name}.txt", root / mail.name
            text.write_text(mail.text)
            data.write_bytes(mail.data)
            packing = self.draw.choice(["compressed", "uncompressed"])
            calls += [f"letter {self.addresses[mail.box]} {mail.label} {text} {data} {packing}"] * 2
            laptop.memory.wrote.append(mail.name)
        calls += ["flush 15", "fetch 15", "take_lines"]
        receive = self.draw.choice(["manual", "push"])
        line = [
            str(self.library.with_name("integrator")),
            str(laptop.person.path),
            receive,
            "online",
        ]
        said = subprocess.check_output(line, input="\n".join(calls), text=True)
        laptop.note(f"its program answers {calls} with\n{said}")
        *rows, _, _, taken = said.splitlines()
        is_once = all(map(str.isdigit, rows)) and rows[::2] == rows[1::2]
        self.beliefs.expect(is_once, "once", f"{laptop.name}'s program got the rows {rows}")
        laptop.take([{**each, "type": "message"} for each in json.loads(taken)])
