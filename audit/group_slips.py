"""What the clumsy worker's admins and members do with a group, often offline."""

import time

from beliefs import TEAM
from laptop import Laptop
from ledger import VISIBLE_SECONDS
from slips import Slips

ROLES = {"add": "member", "remove": "member", "admin add": "admin", "admin remove": "admin"}


class GroupSlips(Slips):
    def found_team(self) -> None:
        ann, bob, *_ = self.laptops
        ann.person.change("create", TEAM, "bob", "cat", "dan")
        ann.person.change("admin", "add", TEAM, "bob")
        self.beliefs.steady = {"ann", "bob", "cat", "dan"}
        time.sleep(VISIBLE_SECONDS)
        for laptop in (*self.laptops, bob):
            laptop.sync()

    def change(self, laptop: Laptop, verb: str, *people: str, online: bool) -> int:
        if not (team := laptop.team()):
            return 2
        beliefs, when = self.beliefs, ["--wait", "--timeout", 6] if online else ["--timeout", 0]
        answer = laptop.run("group", *verb.split(), team["name"], *people, *when)
        if answer.code == 2:
            return answer.code
        if not online and any(line.get("in_force") is False for line in answer.lines):
            status = laptop.status()
            is_counted = status["queued"] + status["refused"]
            beliefs.expect(is_counted, "owed", f"{laptop.name} counts no `group {verb}`: {status}")
        if verb == "leave":
            beliefs.steady.discard(laptop.owner)
        for person in people if verb in ROLES else ():
            had = team["group"]["admins" if ROLES[verb] == "admin" else "members"]
            if verb.endswith("add"):
                beliefs.ended.discard((person, "admin"))
                beliefs.may_return(person)
            elif self.addresses[person] in had:
                if verb == "remove":
                    laptop.memory.removing[person] = beliefs.standing[person]
                if online and answer.code == 0:
                    beliefs.ended.add((person, ROLES[verb]))
            if verb == "remove":
                beliefs.steady.discard(person)
        return answer.code

    def admins(self) -> list[Laptop]:
        """Those who believe that they are, in a drawn order."""
        teams = ((laptop, laptop.team()) for laptop in self.laptops)
        admins = [laptop for laptop, team in teams if team and team["group"]["you_are_admin"]]
        return self.draw.sample(admins, len(admins))

    def manage(self, _: Laptop) -> None:
        for admin in self.admins()[:1]:
            verb, online = self.draw.choice([*ROLES, "rename"]), self.draw.random() < 0.5
            people = ["dan", "eve"] if ROLES.get(verb) == "member" else ["ann", "bob", "cat", "dan"]
            what = f"{TEAM}+{next(self.numbers)}" if verb == "rename" else self.draw.choice(people)
            self.change(admin, verb, what, online=online)
            self.send(admin, self.compose(admin, TEAM), online)
            admin.look()

    def leave(self, laptop: Laptop) -> None:
        """Somebody leaves, while an admin who has not heard hands over, or leaves too."""
        if laptop.owner != "cat":
            self.change(laptop, "leave", online=self.draw.random() < 0.5)
        for admin in [each for each in self.admins() if each.owner != "cat"][:1]:
            if self.draw.random() < 0.5:
                self.change(admin, "admin add", laptop.owner, online=False)
            self.change(admin, "leave", online=False)

    def cross(self, _: Laptop) -> None:
        """Two admins act on one person, or on each other, and one of them is offline."""
        admins = list({each.owner: each for each in self.admins()}.values())
        if len(admins) < 2:
            return
        first, second, *_others = admins
        person = self.draw.choice(["dan", "eve"])
        if self.draw.random() < 0.6:
            kind = self.draw.choice(["", "admin "])
            self.change(first, f"{kind}add", person, online=False)
            self.change(second, f"{kind}add", person, online=True)
            self.change(second, f"{kind}remove", person, online=True)
            self.send(second, self.compose(second, TEAM), online=True)
        else:
            self.change(first, "remove", person, online=False)
            self.send(first, self.compose(first, TEAM), online=False)
            self.change(second, "admin remove", first.owner, online=True)
        second.look()
        first.sync()
        self.check_members(second)
        for laptop in self.laptops:
            if laptop.owner == person:
                laptop.sync()

    def answer(self, laptop: Laptop) -> None:
        """Whichever the answer, it may let people in, or give them the posts that were held."""
        if (team := laptop.team()) and team["group"].get("questions"):
            self.beliefs.ended.clear()
            self.beliefs.standing.update(self.addresses.keys())
            is_closing = any("clos" in question for question in team["group"]["questions"])
            verb = "cancel" if is_closing else self.draw.choice(["confirm", "cancel"])
            rest = (team["name"], "--wait", "--timeout", 6)
            # Somebody who is no longer an admin can only cancel.
            if laptop.run("group", verb, *rest).code == 2 and not team["group"]["you_are_admin"]:
                laptop.run("group", "cancel", *rest)

    def found_offline(self, laptop: Laptop) -> None:
        """A group is made offline, and its founder connects only to post once."""
        name, reader = f"{TEAM}-{next(self.numbers)}", self.draw.choice(self.laptops)
        if reader.owner == laptop.owner:
            return
        laptop.person.must("group", "create", name, reader.owner, "--timeout", 0)
        self.beliefs.expect(laptop.status()["queued"], "owed", f"{laptop.name} hides {name}")
        mail = self.compose(laptop, name)
        if self.send(laptop, mail, online=True, to=name) == 0:
            time.sleep(VISIBLE_SECONDS)
            reader.run("fetch")
            reader.look()
            what = f"{reader.name} lacks {mail.name}, a post to {name}"
            self.beliefs.expect(mail.name in reader.memory.lines, "saved", what)

    def check_members(self, laptop: Laptop) -> tuple[object, ...] | None:
        """What it lists after a sync, if it is a member."""
        is_current = laptop.sync().code in (0, 3)
        if not is_current or not (team := laptop.team()):
            return None
        group, beliefs = team["group"], self.beliefs
        if laptop.owner in beliefs.steady:
            beliefs.expect(group["state"] == "active", "closed", f"{laptop.name}: {group}")
        if group["state"] != "active":
            return None
        for person, role in beliefs.ended:
            is_out = self.addresses[person] not in group[f"{role}s"]
            beliefs.expect(is_out, "stale", f"{laptop.name} has {person} as {role} again")
        return team["name"], *sorted(group["members"]), "admins", *sorted(group["admins"])
