"""What the clumsy worker does with mail and with devices."""

import random
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from itertools import count
from pathlib import Path

from beliefs import TEAM, UNSENT, Beliefs, Mail
from fleet import Json, wait_until
from laptop import Laptop
from ledger import VISIBLE_SECONDS, Town
from record import now
from scenes import at_once, back_up, mount_disk, reboot, restore_machines, wipe
from story_groups import let_all_expire

HOMES_SIZE = "2g"
LAPTOPS_MAX = 8
WORDS = ("pump", "bridge", "clinic", "nord", "école", "maji", "الطريق", "水")


class Slips:
    def __init__(self, town: Town, seed: int, library: Path | None) -> None:
        self.town, self.draw, self.library = town, random.Random(seed), library
        self.beliefs, self.numbers = Beliefs(town.fleet.record), count()
        self.was_lost = False
        mount_disk(town.fleet.root / "homes", HOMES_SIZE)
        self.laptops = [Laptop(each, self.beliefs) for each in town.people("ann bob cat dan eve")]
        self.addresses = {laptop.owner: laptop.address for laptop in self.laptops}
        for laptop in self.laptops:
            self.add_contacts(laptop)

    def add_contacts(self, laptop: Laptop) -> None:
        for name, address in self.addresses.items():
            if name != laptop.owner:
                laptop.person.must("contact", "add", name, address)

    def compose(self, laptop: Laptop, box: str, label: str = "") -> Mail:
        name, size = f"m{next(self.numbers)}", self.draw.choice([5, 5, 5, 5, 6000])
        words = (f"{self.draw.choice(WORDS)}{self.draw.randrange(999)}" for _ in range(size))
        data = self.draw.randbytes(self.draw.choice([0, 0, 0, 500, 20_000, 150_000]))
        # No picture starts with this, so it is never asked about.
        data = data and b"file" + data
        mail = Mail(label or name, laptop.owner, box, " ".join([name, *words]), data, now())
        mail.not_for = dict(laptop.memory.removing) if box == TEAM else {}
        self.beliefs.mail[name] = mail
        return mail

    def send(self, laptop: Laptop, mail: Mail, online: bool, to: str = "") -> int:
        team = laptop.team() if mail.box == TEAM else None
        words: list[object] = [to or (team["name"] if team else mail.box), "-", "--id", mail.label]
        if mail.data:
            (self.town.fleet.root / mail.name).write_bytes(mail.data)
            words += ["--file", mail.name]
        words += ["--wait", "--timeout", 6] if online else ["--timeout", 0]
        is_first = mail.name not in laptop.memory.wrote
        answer = laptop.run("send", *words, text=mail.text)
        if answer.code == 2:
            mail.is_withdrawn |= is_first
            return answer.code
        laptop.memory.wrote.append(mail.name)
        laptop.memory.deleted.discard(mail.name)
        mail.is_withdrawn = False
        if any(line["type"] == "sent" and line["state"] == "saved" for line in answer.lines):
            self.beliefs.told_saved(mail)
        return answer.code

    def someone_else(self, laptop: Laptop) -> str:
        return self.draw.choice([name for name in self.addresses if name != laptop.owner])

    def correspondent(self, laptop: Laptop) -> Laptop:
        return self.draw.choice([each for each in self.laptops if each.owner != laptop.owner])

    def pick(self, laptop: Laptop, fits: Callable[[Json], object]) -> tuple[Mail, Json] | None:
        names = [name for name, line in laptop.memory.lines.items() if fits(line)]
        name = self.draw.choice(names[-4:]) if names else None
        return (self.beliefs.mail[name], laptop.memory.lines[name]) if name else None

    def write(self, laptop: Laptop) -> None:
        for _ in range(self.draw.choice([1, 1, 3])):
            box = self.draw.choice([TEAM, self.someone_else(laptop)])
            self.send(laptop, self.compose(laptop, box), online=self.draw.random() < 0.6)

    def write_by_library(self, laptop: Laptop) -> None:
        if self.library:
            mail = self.compose(laptop, self.someone_else(laptop))
            mail.text, mail.data, mail.label = mail.text[:99].strip(), b"", ""
            line = [str(self.library), str(laptop.person.path), self.addresses[mail.box], mail.text]
            said = subprocess.run(line, capture_output=True, text=True, check=True).stdout
            laptop.memory.wrote.append(mail.name)
            if said.strip() == "saved":
                self.beliefs.told_saved(mail)

    def reuse_id(self, laptop: Laptop) -> None:
        """With other words or the same ones, perhaps after the first was cancelled and deleted."""
        if not laptop.memory.wrote:
            self.write(laptop)
            laptop.look()
        earlier = [self.beliefs.mail[name] for name in laptop.memory.wrote[-5:]]
        if not (earlier := [mail for mail in earlier if mail.label and mail.box[:5] != "team-"]):
            return
        first = self.draw.choice(earlier)
        if (line := laptop.memory.lines.get(first.name)) and self.draw.random() < 0.6:
            self.take_back(laptop, first, line)
            self.forget(laptop, first, line)
        is_same = self.draw.random() < 0.4
        self.send(laptop, first if is_same else self.compose(laptop, first.box, first.label), True)

    def take_back(self, laptop: Laptop, mail: Mail, line: Json) -> None:
        for said in laptop.run("cancel", line["row"]).lines:
            is_certain = said["state"] == "cancelled" and not said["reason"]
            mail.is_withdrawn = is_certain and not (mail.is_backed_up or mail.saved < now())

    def forget(self, laptop: Laptop, mail: Mail, line: Json) -> None:
        if laptop.run("delete", line["row"]).code == 0:
            laptop.memory.deleted.add(mail.name)

    def cancel(self, laptop: Laptop) -> None:
        if found := self.pick(laptop, lambda line: line["state"] in UNSENT):
            self.take_back(laptop, *found)

    def delete(self, laptop: Laptop) -> None:
        if not (found := self.pick(laptop, lambda _: True)):
            return
        if self.draw.random() < 0.5:
            laptop.run("delete", found[1]["row"], "--file")
        else:
            self.forget(laptop, *found)

    def fetch(self, laptop: Laptop) -> None:
        laptop.run("fetch", "--timeout", 15)

    def sync(self, laptop: Laptop) -> None:
        laptop.sync()

    def low_data(self, laptop: Laptop) -> None:
        laptop.run("low-data", self.draw.choice(["on", "on", "off"]))

    def save(self, laptop: Laptop) -> None:
        if found := self.pick(laptop, lambda line: line["file"]):
            self.save_file(laptop, *found)

    def save_file(self, laptop: Laptop, mail: Mail, line: Json) -> None:
        for said in laptop.run("save", line["row"], "--timeout", 15).lines:
            laptop.memory.saved.add(mail.name)
            is_whole = not said.get("path") or laptop.read(said["path"]) == mail.data
            self.beliefs.expect(is_whole, "unchanged", f"{laptop.name} saved {mail.name} wrongly")

    def drop(self, laptop: Laptop) -> None:
        """Only what this device has may go, so every other is excused that much and no more."""
        laptop.run("drop", "--timeout", 15)
        laptop.look()
        for mail in self.beliefs.mail.values():
            line = laptop.memory.lines.get(mail.name)
            is_here = line and (not line["file"] or line["file"]["state"] not in ("waiting",))
            if mail.box == laptop.owner and (is_here or mail.name in laptop.memory.deleted):
                mail.is_dropped = True

    def cut_sync(self, laptop: Laptop) -> None:
        sync = laptop.start("sync")
        time.sleep(self.draw.random() * 0.25)
        sync.kill()
        sync.wait()

    def two_at_once(self, laptop: Laptop) -> None:
        """A follower stalls, perhaps in the middle of something, beside a sync that is cut."""
        follower = laptop.start("fetch", "--follow")
        time.sleep(0.1 + self.draw.random() * 0.2)
        follower.send_signal(signal.SIGSTOP)
        other = self.correspondent(laptop)
        for _ in range(3):
            self.send(other, self.compose(other, laptop.owner), online=True)
        self.cut_sync(laptop)
        follower.send_signal(signal.SIGCONT)
        laptop.run("sync", "--timeout", 15)
        follower.send_signal(signal.SIGINT)
        laptop.finish(follower)
        other.look()

    def full_disk(self, laptop: Laptop) -> None:
        def resize(size: object) -> None:
            subprocess.run(["mount", "-o", f"remount,size={size}", homes], check=True)

        homes = self.town.fleet.root / "homes"
        used = subprocess.check_output(["df", "--output=used", homes], text=True).split()[1]
        laptop.note("its disk is nearly full")
        resize(f"{int(used) + self.draw.choice([0, 40, 80, 200, 600])}k")
        for _ in range(3):
            laptop.run("fetch", "--timeout", 2)
        resize(HOMES_SIZE)

    def back_up(self, laptop: Laptop) -> None:
        laptop.back_up()

    def go_back(self, laptop: Laptop) -> None:
        laptop.go_back()

    def restore_from_phrase(self, laptop: Laptop) -> None:
        if len(self.laptops) < LAPTOPS_MAX:
            twin = Laptop(laptop.person.restored(str(next(self.numbers))), self.beliefs)
            self.add_contacts(twin)
            self.laptops.append(twin)
            # After a loss the list of groups is gone, until another device puts it back.
            is_owed = twin.owner in self.beliefs.steady and not self.was_lost
            if twin.sync().code == 0 and is_owed:
                self.beliefs.expect(twin.team(), "told", f"{twin.name} synced, and has no group")

    def stay_away(self, laptop: Laptop) -> None:
        """Everything expires. This device has missed only its own post."""
        time.sleep(VISIBLE_SECONDS)
        is_current = laptop.run("fetch").code == 0 and laptop.sync().code == 0
        expired = laptop.status()["expired"]
        self.send(laptop, self.compose(laptop, TEAM), online=True)
        # What a device learns only later to have been saved would pass for saved since.
        at_once(*(each.look for each in self.laptops))
        let_all_expire(self.town)
        for helper in ("writer", "witness"):
            for home in self.town.fleet.root.glob(f"homes/{helper}*"):
                shutil.rmtree(home)
        self.beliefs.give_up_all()
        laptop.run("fetch")
        is_told = not is_current or laptop.status()["expired"] == expired
        self.beliefs.expect(is_told, "told", f"{laptop.name} counts its own post as missed")
        self.reuse_id(self.draw.choice(self.laptops))

    def lose_swarm(self, laptop: Laptop) -> None:
        """Every disk is lost, or goes back to a backup. A reader who had read past it is told."""
        fleet, storage = self.town.fleet, self.town.fleet.of("storage")
        # A directory that has seen the later mail stops a swarm that lacks it.
        restored = storage + fleet.of("directory")
        back_up(fleet, restored, "before")
        other = self.correspondent(laptop)
        mail = self.compose(other, laptop.owner)
        self.send(other, mail, online=True)
        laptop.run("fetch")
        at_once(*(each.look for each in self.laptops))
        losses = laptop.status()["losses"]
        fleet.has_undeclared_loss = self.draw.random() < 0.5
        if fleet.has_undeclared_loss:
            restore_machines(fleet, restored, "before")
        else:
            fleet.stop(storage)
            reboot(storage)
            wipe(storage)
            fleet.start(storage)
            accept = ("network", "accept-loss", "swarm1", "--yes")
            wait_until("the loss to be accepted", lambda: self.town.run(*accept).code == 0)
        fleet.settle()
        self.beliefs.give_up_all()
        self.was_lost = True
        self.beliefs.ended.clear()
        self.beliefs.standing.update(self.addresses.keys())
        if laptop.run("fetch").code == 0 and mail.name in laptop.memory.lines:
            is_told = laptop.status()["losses"] > losses
            self.beliefs.expect(is_told, "told", f"{laptop.name} was not told of the loss")
