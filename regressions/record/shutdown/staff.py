"""Staff who correct, withdraw, reply, speak and confirm, in town or in a camp with no link."""

import itertools
import re
from contextlib import ExitStack
from pathlib import Path

from cluster import dropping, new_machine, now, one_way
from users import MARKER, Terminal, digest

FIELDS = "id row text state resend receipt urgent superseded withdrawn former_text revises reply_to doubt kind".split()
# Two devices' corrections are ordered by the clock, in seconds. This gap makes that the order of writing.
REVISION_GAP = 3
_tags, _revised_at = itertools.count(1), {}


def sound_of(path):
    """A recording without the padding that follows its last page."""
    data = Path(path).read_bytes()
    last = data.rindex(b"OggS\0\4")
    segments = data[last + 27 : last + 27 + data[last + 26]]
    return digest(data[: last + 27 + len(segments) + sum(segments)])


def brief(line):
    data = sound_of(line["path"]) if line.get("path") else None
    return {**{key: line.get(key) for key in FIELDS}, "data": data, "file": (line.get("file") or {}).get("name")}


def letters(lines):
    return [brief(line) for line in lines if line["type"] == "message" and not line["is_order"]]


def version(text):
    """The number that the caller wrote into an order's words."""
    return int(re.search(r"Order (\d+)", text)[1])


class Colleague(Terminal):
    voices, is_cut_off = (), False

    def patience(self, draw):
        return ["--timeout", 0] if self.is_cut_off else ["--wait", "--timeout", draw.choice([1, 5, 10])]

    def write(self, draw, verb, words, **letter):
        began, (code, lines) = now(), self(verb, *words, *self.patience(draw))
        if lines and lines[0]["state"] == "cancelled":
            self.note("cancel", began, id=letter["about"])
        elif lines:
            self.note("letter", began, **letter, verb=verb, id=lines[0]["id"], is_saved=lines[0]["state"] == "saved")
        else:
            self.note("declined", began, verb=verb, to=letter["to"], code=code)

    def compose(self, draw):
        return f"t{next(_tags)} {MARKER} é水 {draw.randbytes(draw.randrange(1, 80)).hex()}"

    def send(self, draw, to, original=None, is_urgent=False):
        text, data, is_urgent = self.compose(draw), None, is_urgent or draw.random() < 0.2
        words = [to, text, "--id", text.partition(" ")[0]] + ["--urgent"] * is_urgent
        if draw.random() < 0.1:
            voice = draw.choice(self.voices)
            words, data = [*words, "--voice", voice], sound_of(voice)
        words += ["--reply", original["row"]] if original else []
        self.write(
            draw, "send", words, to=to, text=text, data=data, urgent=is_urgent, answers=original and original["id"]
        )

    def revise(self, draw, to, line):
        first = (line["revises"] or line)["id"]
        if now() < _revised_at.get(first, 0) + REVISION_GAP:
            return
        _revised_at[first] = float("inf")
        if draw.random() < 0.3:
            return self.write(draw, "withdraw", [line["row"]], to=to, about=first, text="")
        text = self.compose(draw)
        self.write(draw, "correct", [line["row"], text], to=to, about=first, text=text)
        _revised_at[first] = now()

    def look(self, to, limit=12, stage=None):
        began, lines = now(), self("history", to, "--limit", limit)[1]
        self.note("history", began, to=to, lines=letters(lines), stage=stage)
        return [line for line in lines if line["type"] == "message" and not line["is_order"]]

    def calls(self):
        return [line for line in self.must("roll-call", "list") if line["type"] == "roll_call"]

    def take(self, *words, **fields):
        """Runs a command that brings mail, and notes what it printed, and which order then stands."""
        began, (code, lines) = now(), self(*words)
        opened = next((line for line in lines if line["type"] == "opened"), None)
        order = next((dict(version=version(it["text"]), is_open=it["open"]) for it in self.calls()), None)
        self.note("read", began, verb=words[0], code=code, lines=letters(lines), opened=opened, order=order, **fields)
        return code == 0

    def read(self):
        return self.take("fetch", "--timeout", 8)

    def answer(self, draw):
        state = draw.choice(["safe", "safe", "needs_help"])
        verb = {"safe": "safe", "needs_help": "need-help"}[state]
        began, (_, lines) = now(), self("roll-call", verb, *self.patience(draw))
        for call in lines[:1]:
            is_saved = call["answer"]["state"] == "saved"
            self.note("answer", began, state=state, version=version(call["text"]), is_saved=is_saved)

    def read_board(self, stage=None):
        began, lines = now(), self("roll-call", "board")[1]
        for board in lines[:1]:
            versions = {it["number"]: it["text"] and version(it["text"]) for it in board["versions"]}
            people = {it["staff_id"]: [it["state"], versions.get(it["version"])] for it in lines[1:]}
            latest, as_of = versions[max(versions)], board["as_of"]
            self.note("board", began, people=people, version=latest, as_of=as_of, stage=stage)

    def act(self, draw, recipients):
        act, to = draw.choices(["send", "talk", "read", "answer"], [5, 8, 6, 1])[0], draw.choice(recipients)
        if act == "send":
            self.send(draw, to)
        elif act == "talk":
            self.talk(draw, to, self.look(to))
        elif act == "answer" and self.name.endswith(".first"):
            self.answer(draw)
        elif not self.is_cut_off:
            self.read()

    def talk(self, draw, to, lines):
        """Does something about one of a conversation's last messages."""
        own = [line for line in lines if line["may_revise"]]
        others = [
            line for line in lines if line["state"] == "received" and not line["superseded"] and not line.get("kind")
        ]
        if (urgent := [line for line in lines if line["may_acknowledge"]]) and draw.random() < 0.5:
            began, (code, _) = now(), self("got-it", urgent[0]["row"], *self.patience(draw))
            self.note("got_it", began, id=urgent[0]["id"], code=code)
        elif own and draw.random() < 0.6:
            self.revise(draw, to, draw.choice(own))
        elif others:
            self.send(draw, to, draw.choice(others))


class Camper(Colleague):
    """On a machine of its own, whose link can be cut."""

    def __init__(self, cluster, name):
        super().__init__(cluster, name)
        self.machine, self.cut = new_machine(), ExitStack()
        self.enter = self.machine.enter

    def lose_link(self):
        with self.lock:
            nodes = [node.machine for node in self.cluster.nodes]
            self.cut.enter_context(dropping(one_way(nodes, [self.machine]) + one_way([self.machine], nodes)))
            self.is_cut_off = True
            self.note("link", now(), is_up=False)

    def regain_link(self):
        with self.lock:
            self.note("link", now(), is_up=True)
            self.cut.close()
            self.is_cut_off = False
