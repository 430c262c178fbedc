"""Checks a record of day.py against the promises, and then plants a violation of each rule in it.

judge.py RECORD exits with 0 if all hold, 1 if one is broken or a plant is missed, and 2 if the day did not end.
"""

import json
import sys
from collections import Counter, defaultdict
from itertools import pairwise

from planted import PLANTS

NEVER = float("inf")


class Day:
    def __init__(self, path):
        self.events, self.found, self.counts = defaultdict(list), defaultdict(list), Counter()
        for event in map(json.loads, open(path)):
            self.events[event["kind"]].append(event)
        self.views = self.events["fetch"] + self.events["look"] + self.events["history"]
        for view in self.views:
            view["lines"] = [line for line in view["lines"] if line["tag"] != "Roll"]
        self.letters, self.saved = {}, defaultdict(lambda: NEVER)
        for send in self.events["send"]:
            self.letters.setdefault(send["tag"], send)
            if send["is_saved"]:
                self.saved[send["tag"]] = min(self.saved[send["tag"]], send["t1"])
        for view, line, letter in self.sights():
            if line["state"] == "saved":
                self.saved[letter["tag"]] = min(self.saved[letter["tag"]], view["t1"])

    def the(self, kind):
        return self.events[kind][0]

    def sights(self):
        for view in self.views:
            for line in view["lines"]:
                if line["tag"] in self.letters:
                    yield view, line, self.letters[line["tag"]]

    def expect(self, held, rule, *detail):
        self.counts[rule] += 1
        if not held:
            self.found[rule].append(detail)

    def judge(self):
        for name in dir(self):
            if name.startswith("rule_"):
                getattr(self, name)()
        return self

    def is_for(self, letter, person):
        return letter["to"] == person or letter["to"] in self.the("start")["groups"]

    def ending(self, actor, to):
        """The change, if any, that ended this device's part in that conversation."""
        if to == "clinic" and actor["person"] == self.the("removal")["whom"]:
            return self.the("removal")
        if actor["device"] in self.the("sign_out")["whom"]:
            return self.the("sign_out")
        return self.the("revocation") if actor["person"] == self.the("revocation")["whom"] else None

    def in_force(self, ending, to):
        """A group shuts a device out when its admin next connects, unless the change was that admin's own."""
        admin = {"Water": "registrar", "clinic": self.the("start")["caller"]}.get(to)
        if not admin or ending["kind"] == {"Water": "revocation", "clinic": "removal"}[to]:
            return ending["t1"]
        return min(
            command["t1"]
            for command in self.events["command"]
            if command["person"] == admin and command["words"][0] in ("sync", "fetch")
            if command["code"] == 0 and command["t0"] >= ending["t1"]
        )

    def spans_loss(self, earlier, later):
        return earlier["t0"] < self.the("loss")["t1"] and self.the("loss")["t0"] < later["t1"]

    def rule_saved(self):
        cancelled = {cancel["tag"] for cancel in self.events["cancel"]}
        for history in self.events["history"]:
            has, device = {line["tag"] for line in history["lines"]}, history["device"]
            for tag, letter in self.letters.items():
                # Only its sender's device can send lost mail again. `rule_fetches` covers these up to the loss.
                if self.ending(letter, letter["to"]) or self.ending(history, letter["to"]):
                    continue
                if not self.is_for(letter, history["person"]):
                    if letter["person"] == history["person"] and self.saved[tag] < NEVER and "restored" not in device:
                        self.expect(tag in has, "linked devices have sent mail", device, letter)
                elif self.saved[tag] < self.the("loss")["t0"] and "restored" in device:
                    self.expect(tag in has, "lost mail is sent again", device, letter)
                elif self.saved[tag] < NEVER:
                    self.expect(tag in has, "saved mail arrives", device, letter)
                elif letter["is_queued"] and tag not in cancelled:
                    self.expect(tag in has, "queued mail arrives", device, letter)
            for tag in {line["tag"] for view in self.views if view["device"] == device for line in view["lines"]}:
                self.expect(tag in has, "what was shown stays", device, tag)

    def rule_fetches(self):
        printed = defaultdict(set)
        for fetch in self.events["fetch"]:
            device = fetch["device"]
            for line in fetch["lines"]:
                self.expect(line["tag"] not in printed[device], "printed once", device, line)
                printed[device].add(line["tag"])
            if fetch["code"] != 0 or device not in self.the("start")["devices"]:
                continue
            for tag, letter in self.letters.items():
                if (
                    self.saved[tag] < fetch["t0"]
                    and self.is_for(letter, fetch["person"])
                    and letter["device"] != device
                ):
                    ending = self.ending(fetch, letter["to"])
                    if not (ending and ending["t0"] < fetch["t1"] or self.spans_loss(letter, fetch)):
                        self.expect(tag in printed[device], "a fetch skips nothing", device, fetch["t0"], letter)

    def rule_content(self):
        rows, authors = defaultdict(set), defaultdict(set)
        for view in self.views:
            for line in view["lines"]:
                letter = self.letters.get(line["tag"], {})
                is_same = line["text"] == letter.get("text") and (
                    view["kind"] != "fetch" or line["data"] == letter["data"]
                )
                self.expect(is_same, "nothing is changed or invented", view["device"], line)
                rows[view["device"], line["tag"]].add(line["row"])
                authors[letter.get("person")] |= {line["from"]} - {None}
        for key, found in rows.items():
            self.expect(len(found) == 1, "one row for a message", key, found)
        for person, found in authors.items():
            self.expect(len(found) == 1, "one address for an author", person, found)

    def rule_order(self):
        """Lost mail takes a new place, so the times before and after the loss are judged apart."""
        boxes, places = defaultdict(dict), defaultdict(list)
        for view, line, letter in self.sights():
            is_received = line["state"] == "received" and self.is_for(letter, view["person"])
            if is_received and letter["person"] != view["person"] and not self.spans_loss(letter, view):
                boxes[letter["to"], letter["t0"] < self.the("loss")["t0"], view["device"]][line["tag"]] = line["row"]
        for (*box, device), rows in boxes.items():
            order, latest = sorted(rows, key=rows.get), 0
            for tag in order:
                self.expect(self.saved[tag] > latest, "saved before written comes first", device, tag)
                latest = max(latest, self.letters[tag]["t0"])
            for other, theirs in places[tuple(box)]:
                wrong = [(a, b) for a, b in pairwise(tag for tag in order if tag in theirs) if theirs[a] > theirs[b]]
                self.expect(not wrong, "one order", device, other, wrong)
            places[tuple(box)].append((device, rows))

    def rule_honest(self):
        window = self.the("no_quorum")
        for send in self.events["send"]:
            if window["t0"] < send["t0"] and send["t1"] < window["t1"]:
                is_saved = (
                    send["is_saved"] or send is self.letters[send["tag"]] and self.saved[send["tag"]] < window["t1"]
                )
                self.expect(not is_saved, "two members save nothing", send)
        arrived = {line["tag"] for view, line, letter in self.sights() if view["person"] != letter["person"]}
        for cancel in self.events["cancel"]:
            if cancel["is_certain"]:
                self.expect(cancel["tag"] not in arrived, "refused mail is not stored", cancel)

    def rule_shut_out(self):
        for view, line, letter in self.sights():
            if view["person"] == letter["person"]:
                continue
            detail = view["device"], view["t0"], line, letter
            if ending := self.ending(view, letter["to"]):
                is_earlier = letter["t0"] < self.in_force(ending, letter["to"])
                self.expect(is_earlier, f"nothing new is read after a {ending['kind']}", *detail)
            ending = self.ending(letter, letter["to"])
            if ending and ending["kind"] == "removal":
                self.expect(letter["t0"] < ending["t1"], "a removed member posts nothing", *detail)
            elif ending and letter["t0"] >= ending["t1"]:
                self.expect(line["doubt"], "a shut-out device's mail is marked", *detail)
            elif not ending or self.saved[letter["tag"]] < ending["t0"] and not self.spans_loss(letter, view):
                is_open = view["kind"] != "history" and (line["doubt"] or "").startswith(("unchecked", "Checking"))
                self.expect(not line["doubt"] or is_open, "other mail is not marked", *detail)

    def rule_board(self):
        revocation = self.the("revocation")
        for board in self.events["board"]:
            for person in set(self.the("start")["people"]) - {board["person"]}:
                allowed = {"silent", "has_it"} | (
                    {None} if self.ending({"person": person, "device": ""}, "clinic") else set()
                )
                for answer in self.events["answer"]:
                    is_revoked = person == revocation["whom"]
                    is_thiefs = is_revoked and answer["t0"] >= revocation["t1"] and answer["state"] == "safe"
                    if answer["person"] != person or answer["t0"] > board["t1"] or is_thiefs:
                        continue
                    is_due = answer["is_saved"] and answer["t1"] < board["t0"] and not self.was_at_risk(answer, board)
                    is_due |= board["is_last"] and not is_revoked
                    allowed = {answer["state"]} | (set() if is_due else allowed)
                state = board["states"].get(person)
                self.expect(
                    state in allowed, "the board is right", board["device"], board["t0"], person, state, allowed
                )

    def was_at_risk(self, answer, board):
        """Whether the loss may have taken it before that device fetched it."""
        return self.spans_loss(answer, board) and not any(
            fetch["device"] == board["device"] and fetch["code"] == 0 and answer["t1"] < fetch["t0"]
            for fetch in self.events["fetch"]
            if fetch["t1"] < self.the("loss")["t0"]
        )

    def rule_nodes(self):
        for node in self.events["node"]:
            self.expect(not node["leaks"], "no node keeps an address, a name or a text", node)
            self.expect(not node["panicked"], "no node fails by itself", node)
        for exit in self.events["exit"]:
            self.expect(exit["asked"], "no node fails by itself", exit)


def main(path):
    day = Day(path)
    if not day.events["end"]:
        print("no verdict: the day did not end")
        return 2
    day.judge()
    saved = sum(day.saved[tag] < NEVER for tag in day.letters)
    print(f"{len(day.letters)} messages, {saved} saved, {len(day.events['command'])} commands")
    for rule, count in sorted(day.counts.items()):
        print(f"{count:8} {rule}" + f": BROKEN {len(day.found[rule])} times" * bool(day.found[rule]))
        for detail in day.found[rule][:4]:
            print("           ", *detail)
    missed = []
    for rule in sorted({*PLANTS, *day.counts}):
        spoilt = Day(path)
        PLANTS[rule](spoilt)
        if len(spoilt.judge().found[rule]) <= len(day.found[rule]):
            missed.append(rule)
    print(f"{len(PLANTS) - len(missed)} of {len(PLANTS)} planted violations were found", *missed, sep="; missed: ")
    return int(bool(missed) or any(day.found.values()))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
