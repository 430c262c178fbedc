"""Checks a record of week.py against the promises, and then plants a violation of each rule in it.

judge.py RECORD exits with 0 if all hold, 1 if one is broken or a plant is missed, and 2 if the week did not end.
"""

import sys
from collections import defaultdict
from itertools import pairwise

from planted import PLANTS
from rules import NEVER, Judge, main


def stands(line):
    return not line["superseded"] and line["state"] not in ("cancelled", "failed")


class Week(Judge):
    def __init__(self, path):
        super().__init__(path)
        self.views = sorted(self.events["read"] + self.events["history"], key=lambda view: view["t1"])
        self.letters, self.saved = {it["id"]: it for it in self.events["letter"]}, defaultdict(lambda: NEVER)
        self.cancelled = {cancel["id"] for cancel in self.events["cancel"]}
        for letter in self.events["letter"]:
            self.saved[letter["id"]] = letter["t1"] if letter["is_saved"] else NEVER
        for view, line, letter in self.sights():
            if line["state"] == "saved" or view["person"] != letter["person"]:
                self.saved[letter["id"]] = min(self.saved[letter["id"]], view["t1"])
        # Each message's versions, in the order of writing.
        self.versions = defaultdict(list)
        for letter in self.events["letter"]:
            self.versions[letter.get("about", letter["id"])].append(letter)

    def sights(self):
        for view in self.views:
            for line in view["lines"]:
                if line["id"] in self.letters:
                    yield view, line, self.letters[line["id"]]

    def later_than(self, letter):
        return [it for it in self.versions[letter.get("about", letter["id"])] if it["t0"] > letter["t0"]]

    def is_for(self, letter, person):
        return letter["to"] in (person, *self.the("start")["groups"]) and letter["person"] != person

    def is_owed(self, letter):
        """Whether it must arrive, though it may not yet be known to be saved."""
        return self.saved[letter["id"]] < NEVER or self.may_still_post(letter) and not self.is_withdrawn(letter)

    def may_still_post(self, letter):
        return letter["to"] != "all-staff" or letter["person"] == self.the("start")["posters"][0]

    def is_withdrawn(self, letter):
        """A withdrawal cancels what has not left the device."""
        is_cancelled = letter.get("about", letter["id"]) in self.cancelled
        return is_cancelled or any(it["verb"] == "withdraw" for it in self.later_than(letter))

    def outlasts_loss(self, letter):
        """Words that no longer stand need not go again, but a correction leaves its message's file."""
        is_wanted = not self.is_withdrawn(letter) and (letter.get("data") or not self.later_than(letter))
        return is_wanted and self.may_still_post(letter)

    def moment(self, wall_ms):
        return wall_ms / 1000 - self.the("start")["wall"]

    def complete_to(self, read):
        """The time up to which this read told its user that they had everything."""
        if read["verb"] == "fetch":
            return read["t0"] if read["code"] == 0 else 0
        return self.moment(read["opened"]["complete_to"]) if read["opened"] and read["opened"]["complete_to"] else 0

    def is_calm(self, event):
        """Before the loss, after which mail takes new places and waits for its senders."""
        return event["t1"] < self.the("loss")["t0"]

    def rule_arrives(self):
        for history in filter(lambda it: it["stage"] in ("by courier", "after the loss"), self.events["history"]):
            has, person = {line["id"] for line in history["lines"]}, history["person"]
            for letter in self.events["letter"]:
                is_here = history["to"] == (letter["person"] if letter["to"] == person else letter["to"])
                if "restored" in history["device"] and not self.outlasts_loss(letter):
                    continue
                if is_here and self.is_for(letter, person) and letter["t1"] < history["t0"] and self.is_owed(letter):
                    self.expect(letter["id"] in has, f"all mail arrives {history['stage']}", history["device"], letter)
        for line in (line for view in self.events["history"] if view["stage"] for line in view["lines"]):
            self.expect("failed" not in (line["state"], line["resend"]), "no message is given up", line)

    def rule_reads(self):
        printed = defaultdict(set)
        for read in self.events["read"]:
            device, complete_to = read["device"], self.complete_to(read)
            for line in read["lines"]:
                self.expect(line["id"] not in printed[device], "printed once", device, read["t0"], line)
                printed[device].add(line["id"])
            if not self.is_calm(read):
                continue
            rule = "a fetch skips nothing" if read["verb"] == "fetch" else '"complete up to" is true'
            files_wait = read["opened"] and read["opened"]["files_left"]
            for key, letter in self.letters.items():
                if self.saved[key] < complete_to and self.is_for(letter, read["person"]):
                    has_it = key in printed[device] or files_wait and letter.get("data")
                    self.expect(has_it, rule, device, read["t0"], complete_to, self.saved[key], letter)

    def rule_content(self):
        rows = defaultdict(set)
        for view in self.views:
            for line in view["lines"]:
                letter, detail = self.letters.get(line["id"], {}), (view["device"], view["t0"], line)
                text = "" if line["superseded"] else letter.get("text")
                self.expect(letter and line["text"] == text, "nothing is changed or invented", *detail, letter)
                rows[view["device"], line["id"]].add(line["row"])
                if letter.get("data") and view["kind"] == "read" and not line["withdrawn"]:
                    is_whole = (line["data"], line["file"]) == (letter["data"], "voice-note.ogg")
                    self.expect(is_whole, "a voice note arrives whole", *detail)
        for key, found in rows.items():
            self.expect(len(found) == 1, "one row for a message", key, found)

    def rule_order(self):
        boxes, places = defaultdict(dict), defaultdict(list)
        for view, line, letter in self.sights():
            if self.is_for(letter, view["person"]) and self.is_calm(view):
                boxes[letter["to"], view["device"]][line["id"]] = line["row"]
        for (box, device), rows in boxes.items():
            order, latest = sorted(rows, key=rows.get), 0
            for key in order:
                self.expect(self.saved[key] > latest, "saved before written comes first", device, key)
                latest = max(latest, self.letters[key]["t0"])
            for other, theirs in places[box]:
                wrong = [(a, b) for a, b in pairwise(key for key in order if key in theirs) if theirs[a] > theirs[b]]
                self.expect(not wrong, "one order", device, other, wrong)
            places[box].append((device, rows))

    def rule_revisions(self):
        known = defaultdict(set)
        for view in self.views:
            has = known[view["device"]]
            # A fetch prints each line as it stood then. A history is of one moment.
            has |= {it["id"] for it in view["lines"] if view["kind"] == "history" and it["state"] != "cancelled"}
            for line in filter(lambda it: it["id"] in self.letters, view["lines"]):
                letter, detail = self.letters[line["id"]], (view["device"], view["t0"], line)
                later = [it for it in self.later_than(letter) if it["t0"] < view["t1"]]
                if had := [it for it in later if it["id"] in has]:
                    self.expect(not stands(line), "superseded words never stand", *detail, had)
                if any(it["verb"] == "withdraw" for it in had):
                    shows = line["text"] or line["former_text"] or line["data"]
                    self.expect(not shows, "a withdrawn message shows nothing", *detail)
                if not later and letter["verb"] != "withdraw" and line["state"] != "cancelled":
                    self.expect(not line["superseded"], "the last words stand", *detail)
                if "about" in letter:
                    about, kind = (line["revises"] or {}).get("id"), line["kind"]
                    is_right = (about, kind) == (letter["about"], KINDS[letter["verb"]])
                    self.expect(is_right, "a revision names its message", *detail)
                if "about" in letter and not line["superseded"]:
                    is_urgent = self.letters[letter["about"]]["urgent"]
                    self.expect(line["urgent"] == is_urgent, "a revision is as urgent as its message", *detail)
                if letter.get("answers"):
                    self.judge_quote(line, self.letters[letter["answers"]], has, detail)
                has |= {line["id"]} if line["state"] != "cancelled" else set()

    def judge_quote(self, line, original, has, detail):
        if line["superseded"]:
            return
        quote = line["reply_to"] or {}
        is_right = quote.get("id") == original["id"] and original["text"].startswith(quote["text"] or "")
        if original["id"] in has or quote.get("row"):
            self.expect(is_right, "a reply quotes its original", *detail)
        if any(it["id"] in has for it in self.later_than(original)):
            self.expect(not quote.get("text"), "a quote goes with its original's words", *detail)

    def rule_receipts(self):
        printed = {}
        for view, line, _ in self.sights():
            if view["kind"] == "read":
                printed.setdefault((view["device"], line["id"]), view)
        readers = defaultdict(list)
        for (_, key), view in printed.items():
            readers[key].append(view)
        for view, line, letter in self.sights():
            if view["person"] != letter["person"] or view["kind"] != "history":
                continue
            key, detail = letter["id"], (view["device"], view["t0"], line, letter)
            reads = [it for it in readers[key] if it["person"] == letter["to"] and it["t0"] < view["t1"]]
            if line["receipt"] in ("delivered", "acknowledged"):
                self.expect(reads, '"Delivered" is true', *detail)
            got_it = [it for it in self.events["got_it"] if it["id"] == key and it["t0"] < view["t1"]]
            if line["receipt"] == "acknowledged":
                self.expect(got_it, '"Got it" is true', *detail)
            if line["receipt"] == "expired":
                retention = self.the("retention")
                is_due = retention["t0"] < view["t1"] and letter["t0"] + retention["seconds"] < view["t1"]
                self.expect(is_due, '"Expired" is never early', *detail)
            if view["stage"] == "expired":
                self.expect(line["receipt"] == "expired", "unread urgent mail is called expired", *detail)
            if view["stage"] == "by courier" and view["device"] == letter["device"] and stands(line):
                if got_it:
                    self.expect(line["receipt"] == "acknowledged", '"Got it" reaches the sender', *detail)
                if any(self.has_written_since(read, letter) for read in reads):
                    self.expect(line["receipt"], "a receipt rides in the next text", *detail)
        for resend in self.events["resend"]:
            has_come = any(it["t1"] > resend["t0"] for it in readers[resend["id"]])
            self.expect(resend["code"] == 0 and has_come, "expired mail arrives when it is sent again", resend)

    def has_written_since(self, read, letter):
        texts = (it for it in self.events["letter"] if (it["device"], it["to"]) == (read["device"], letter["person"]))
        following = next((it for it in texts if it["t0"] > read["t1"]), None)
        is_text = following and following["verb"] == "send" and following["t1"] < self.the("loss")["t0"]
        return is_text and self.saved[following["id"]] < NEVER

    def rule_posters(self):
        demotion = self.the("demotion")
        for view, _, letter in self.sights():
            if letter["to"] == "all-staff" and view["person"] != letter["person"]:
                is_late = letter["person"] == demotion["whom"] and letter["t0"] > demotion["t1"]
                is_poster = letter["person"] in self.the("start")["posters"] and not is_late
                self.expect(is_poster, "only posters announce", view["device"], letter)
        for attempt in self.events["overreach"]:
            self.expect(attempt["code"] in (2, 3), "a poster changes nothing", attempt)

    def rule_orders(self):
        highest = defaultdict(int)
        for read in filter(lambda it: "restored" not in it["device"], self.events["read"]):
            device, shown = read["device"], (read["order"] or {}).get("version", 0)
            detail = device, read["t0"], read["order"]
            self.expect(shown >= highest[device], "an earlier order never replaces a later", *detail)
            highest[device] = max(highest[device], shown)
            due = [it["version"] for it in self.events["order"] if it["is_saved"] and it["t1"] < self.complete_to(read)]
            self.expect(shown >= max(due, default=0), "the order in force is shown", *detail, due)
            if shown and read["person"] != self.the("start")["posters"][0]:
                answers = (it for it in self.events["answer"] if it["person"] == read["person"])
                if not any(it["version"] == shown and it["t0"] < read["t1"] for it in answers):
                    self.expect(read["order"]["is_open"], "each version asks again", *detail)

    def rule_board(self):
        start, last = self.the("start"), self.events["order"][-1]["version"]
        for board in self.events["board"]:
            detail = board["device"], board["t0"], board["as_of"], board["version"]
            everybody = {*start["people"], start["unenrolled"]} - {board["person"]}
            is_whole = everybody <= set(board["people"]) and board["people"][start["unenrolled"]][0] == "unreachable"
            self.expect(is_whole, "the board accounts for everybody", *detail, board["people"])
            as_of = NEVER if board["stage"] else self.moment(board["as_of"] or 0)
            for person in (everybody - {start["unenrolled"]}) & set(board["people"]):
                state, version = board["people"][person]
                allowed = self.states_allowed(board, person, as_of)
                self.expect(state in allowed, "the board is true as of its time", *detail, person, state, allowed)
                reads = [it for it in self.events["read"] if it["person"] == person and it["t0"] < board["t1"]]
                had = max((it["order"]["version"] for it in reads if it["order"]), default=0)
                is_right = (version or 0) <= had and (not board["stage"] or version == board["version"] == last)
                self.expect(is_right, "the board says who has which version", *detail, person, version, had)

    def states_allowed(self, board, person, as_of):
        allowed = {"silent", "has_it"}
        for answer in self.events["answer"]:
            if answer["person"] != person or answer["t0"] > board["t1"]:
                continue
            if as_of == NEVER or answer["is_saved"] and answer["t1"] < as_of:
                allowed = set()
            if answer["state"] == "needs_help" or answer["version"] >= board["version"]:
                allowed.add(answer["state"])
            if answer["state"] == "safe" and answer["version"] != board["version"]:
                allowed |= {"silent", "has_it"}
        return allowed

    def rule_courier(self):
        for trip in self.events["trip"]:
            self.expect(not trip["leaks"], "a driver's files hold no text, name or address", trip)
        for read in filter(lambda it: it["verb"] == "courier", self.events["read"]):
            detail, opened = (read["device"], read["t0"], read["mishap"], read["code"], read["opened"]), read["opened"]
            is_bad = read["mishap"] in ("cut", "altered", "another's")
            self.expect(read["code"] in ((1, 2) if is_bad else (0,)), "only a wrong file gets an error", *detail)
            self.expect(self.complete_to(read) < read["t1"], '"complete up to" is not in the future', *detail)
            if read.get("left_at"):
                is_whole = opened and self.complete_to(read) > read["left_at"] - 1 and not opened["unanswered"]
                self.expect(is_whole, "a smooth trip brings everything", *detail)
        for view, line, letter in self.sights():
            links = [it for it in self.events["link"] if it["device"] == view["device"] == letter["device"]]
            cut = next((it for it in reversed(links) if it["t0"] < view["t1"]), None)
            if cut and not cut["is_up"] and cut["t1"] < letter["t0"] and line["state"] == "saved":
                opens = (it for it in self.events["read"] if it["device"] == view["device"] and it["opened"])
                is_told = any(letter["t1"] < it["t0"] < view["t1"] for it in opens)
                self.expect(is_told, "in camp only a courier's answer says saved", view["device"], view["t0"], letter)


KINDS = {"correct": "correction", "withdraw": "withdrawal"}

if __name__ == "__main__":
    sys.exit(main(Week, PLANTS, sys.argv[1]))
