"""For `python/check`: the installed wheel, on a real network that $SWARMPOST serves."""

import atexit
import logging
import os
import shutil
import signal
import sqlite3
import subprocess
import sys
import tempfile
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import islice
from pathlib import Path

import swarmpost
from swarmpost import BadInput, Client, Draft, Failed, OutcomeUnknown, PartlyQueued, Received, Refused, Unreachable

INVITE = Path("net/invite")
AWKWARD = "--help\r\n\x00\x1b[2J \u2028 مرحبا 🙂 \n"


def network(action: str) -> None:
    subprocess.run([os.environ["SWARMPOST"], "local", action, "--dir", "net"], check=True, stdout=subprocess.DEVNULL)


def command(home: str, *words: str) -> None:
    subprocess.run([sys.executable, "-m", "swarmpost", "--home", home, *words], check=True, stdout=subprocess.DEVNULL)


def setUpModule() -> None:
    # A hang ends as Ctrl-C does, and the network is still stopped.
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    signal.alarm(900)
    logging.getLogger("swarmpost").addHandler(logging.NullHandler())
    atexit.register(network, "down")
    network("up")


def mail(client: Client, due: int) -> list[Received]:
    """All of it, once as much as is due has come: a fetch may lag a send."""
    list(islice(client.follow(), due))
    return list(client.fetch())


def texts(client: Client, due: int) -> list[str]:
    return [message.text for message in mail(client, due)]


class Wheel(unittest.TestCase):
    def setUp(self) -> None:
        self.bob_home = f"{self.id()}/بوب 1"
        self.ann, self.bob = Client.create(f"{self.id()}/ann", INVITE), Client.create(self.bob_home, INVITE)
        self.ann.add_contact("Bob", self.bob.address())

    def test_it_is_the_installed_package(self) -> None:
        self.assertTrue(Path(swarmpost.__file__).is_relative_to(sys.prefix))

    def test_search(self) -> None:
        self.ann.send_many([Draft("Bob", text) for text in ("École 1", "pump", "ecole 2")])
        [last] = self.ann.search("ECOLE", limit=1)
        [first] = self.ann.search("ECOLE", before=last.row)
        self.assertEqual((first.text, last.text, self.ann.search("--help")), ("École 1", "ecole 2", []))
        self.assertRaises(swarmpost.BadInput, self.ann.search, " ")

    def test_a_message_is_corrected_and_withdrawn(self) -> None:
        first = self.ann.send("Bob", "North", id="-7", revise=True)
        self.ann.send_many([Draft("Bob", "South", id="-7")], revise=True)
        self.assertEqual(self.ann.correct(first.row, AWKWARD).kind, "correction")
        self.assertEqual(texts(self.bob, 3), ["", "", AWKWARD])
        both = self.ann.withdraw(("Bob", "-7")), self.ann.withdraw(first.row)
        self.assertEqual([(it.kind, it.state) for it in both], [("withdrawal", "saved")] * 2)
        *earlier, last = mail(self.bob, 4)
        self.assertTrue(all(message.withdrawn for message in earlier) and last.revises and last.revises.id == "-7")
        self.assertRaises(BadInput, self.bob.withdraw, 1)

    def test_a_reply_names_its_message(self) -> None:
        self.ann.send("Bob", "Fuel?", id="q1")
        [question] = mail(self.bob, 1)
        self.bob.send(question.sender, "Yes", reply=question.row)
        self.bob.send_many([Draft(question.sender, "Plenty", reply=question.row)])
        quotes = [(it.reply_to.id, it.reply_to.text) for it in mail(self.ann, 2) if it.reply_to]
        self.assertEqual(quotes, [("q1", "Fuel?")] * 2)

    def test_got_it_confirms_earlier_mail_too(self) -> None:
        self.ann.send("Bob", "Report")
        order = self.ann.send("Bob", "Leave", urgent=True)
        self.bob.got_it(mail(self.bob, 2)[1].row)
        while self.ann.history("Bob")[1].receipt is None:
            list(self.ann.fetch())
        self.assertEqual([message.receipt for message in self.ann.history("Bob")], ["delivered", "acknowledged"])
        self.assertRaises(BadInput, self.ann.resend, order.row)

    def test_a_roll_call_is_corrected_and_closed(self) -> None:
        calls = self.ann.roll_calls
        self.bob.add_contact("Ann", self.ann.address())
        self.ann.groups.create("team", "Bob")
        number = calls.start("team", "North").number
        mail(self.bob, 1)
        self.bob.roll_calls.answer(needs_help=True, note="-2 hurt", position=(-1, 29))
        self.assertEqual([calls.correct("7", number=number).text, calls.correct("--south").text], ["7", "--south"])
        self.assertRaises(BadInput, calls.correct, "1")
        self.assertEqual([message.superseded for message in mail(self.bob, 3)], [True, True, False])
        [call] = self.bob.roll_calls.all()
        self.assertTrue(call.open and call.answer and call.answer.outdated)
        list(self.ann.fetch())
        board = calls.board()
        [bob] = board.people
        self.assertEqual((bob.state, bob.answered_version, bob.note), ("needs_help", 1, "-2 hurt"))
        self.assertEqual((bob.position, len(board.versions)), ({"latitude": -1, "longitude": 29}, 3))
        self.assertTrue(calls.close().closed)
        self.assertRaises(BadInput, calls.remind)

    def test_a_voice_note_and_a_spoken_order_are_saved(self) -> None:
        sound = b"OggS" + bytes(24) + b"OpusHead" + os.urandom(9000)
        with tempfile.NamedTemporaryFile() as recording:
            recording.write(sound)
            recording.flush()
            self.bob.add_contact("Ann", self.ann.address())
            self.ann.send("Bob", voice=recording.name)
            self.ann.send_many([Draft("Bob", voice=recording.name)])
            self.ann.groups.create("team", "Bob")
            self.assertTrue(self.ann.roll_calls.start("team", voice=recording.name).file)
        saved = [Path(message.path).read_bytes() for message in mail(self.bob, 3) if message.path]
        self.assertEqual(saved, [sound.ljust(2 * 8188, b"\0")] * 3)
        self.assertRaises(BadInput, self.ann.send, "Bob", voice=__file__)

    def test_the_manuals_examples(self) -> None:
        shutil.copy(INVITE, "invite")
        printed = subprocess.check_output([sys.executable, "manual.py"], text=True)
        self.assertEqual(printed.splitlines(), ["saved", "100", "2"])
        with closing(sqlite3.connect("reports.db")) as db:
            self.assertEqual(db.execute("SELECT count(DISTINCT text), count(*) FROM reports").fetchone(), (102, 102))

    def test_a_consumer_that_is_killed_gets_each_of_20000_once(self) -> None:
        wanted = [f"report {number}" for number in range(20_000)]
        began = time.monotonic()
        with ThreadPoolExecutor() as pool:
            sending = pool.submit(self.ann.send_many, [Draft("Bob", text) for text in wanted])
            for kill_at in 1, 700, 3_000, 7_777, 12_000, 16_500, 20_000:
                words = [sys.executable, "consumer.py", self.bob_home, "got.db"]
                with subprocess.Popen(words, stdout=subprocess.PIPE, process_group=0) as consumer:
                    assert consumer.stdout
                    try:
                        self.assertTrue(any(int(count) >= kill_at for count in consumer.stdout))
                    finally:
                        # Alone, or with the program that feeds it.
                        (os.kill if kill_at in (700, 7_777) else os.killpg)(consumer.pid, signal.SIGKILL)
            self.assertEqual(sending.result().saved, len(wanted))
        with closing(sqlite3.connect("got.db")) as db:
            tokens, got = zip(*db.execute("SELECT token, text FROM got ORDER BY rowid"), strict=True)
        self.assertTrue(list(got) == wanted, f"{len(got)} messages, {len(set(got))} distinct")
        self.assertEqual(list(self.bob.fetch(tokens[-1])), [])
        print(f"{time.monotonic() - began:.1f} s", end=" ", file=sys.stderr)

    def test_texts_names_and_files_stay_as_they_are(self) -> None:
        self.ann.add_contact("--wait", self.bob.address())
        (path := Path("-é.bin")).write_bytes(data := bytes(range(256)) * 999)
        for text in AWKWARD, "-", "long " * 100_000:
            self.assertEqual(self.ann.send("--wait", text).state, "saved")
        self.ann.send("--wait", file=path, id="-1", urgent=True)
        *plain, last = sorted(mail(self.bob, 4), key=lambda message: message.row)
        self.assertEqual([message.text for message in plain], [AWKWARD, "-", "long " * 100_000])
        assert last.file and last.path
        self.assertEqual((last.id, last.urgent, last.sender, last.file.name), ("-1", True, self.ann.address(), "é.bin"))
        self.assertEqual(Path(last.path).read_bytes(), data)

    def test_a_held_file_comes_as_a_preview_and_then_whole(self) -> None:
        command(self.bob_home, "low-data", "on")
        (path := Path("held.bin")).write_bytes(data := os.urandom(300_000))
        self.ann.send_many([Draft("Bob", "the survey", file=path)])
        [held] = mail(self.bob, 1)
        self.assertEqual((held.preview, held.text, held.path), (True, "the survey", None))
        assert (saved := self.bob.save(held.row))
        self.assertEqual(saved.read_bytes(), data)
        self.assertEqual([(one.row, one.preview) for one in self.bob.fetch(held.token)], [(held.row, False)])

    def test_a_held_long_text_is_fetched_and_has_no_path(self) -> None:
        command(self.bob_home, "low-data", "on")
        self.ann.send("Bob", text := os.urandom(15_000).hex())
        [held] = mail(self.bob, 1)
        self.assertTrue(held.preview)
        self.assertIsNone(self.bob.save(held.row))
        self.assertEqual([one.text for one in self.bob.fetch(held.token)], [text])

    def test_no_name_in_a_long_list_is_taken_for_a_comment_or_heading(self) -> None:
        for number, name in enumerate(["# 4 driver", "Address"]):
            self.ann.add_contact(name, Client.create(f"{self.id()}/{number}", INVITE).address())
        self.ann.groups.create("Convoy", ["Address", "# 4 driver", "Bob"])
        self.assertEqual(len(self.ann.groups.members("Convoy")), 4)
        self.ann.groups.remove("Convoy", ["Address", "# 4 driver", *["Bob"] * 200])
        self.assertEqual([one.address for one in self.ann.groups.members("Convoy")], [self.ann.address()])

    def test_bad_input_changes_nothing_and_a_bad_draft_costs_no_other(self) -> None:
        self.ann.send("Bob", "first", id="one")
        self.assertRaisesRegex(BadInput, "nobody", self.ann.send, "nobody", "x")
        self.assertRaises(BadInput, self.ann.send, "Bob", "another", id="one")
        self.assertRaises(BadInput, self.ann.send, "Bob", "\ud800")
        self.assertRaises(BadInput, self.ann.send, "Bob")
        self.assertRaisesRegex(BadInput, "token", next, self.bob.follow("nonsense"))
        self.assertRaises(BadInput, next, self.ann.follow(next(self.bob.follow()).token))
        with self.assertRaises(PartlyQueued) as raised:
            self.ann.send_many([Draft("Bob", "a"), Draft("nobody", "b"), Draft("Bob", AWKWARD)])
        assert (batch := raised.exception.batch)
        self.assertEqual((batch.saved, list(batch.bad)), (2, [1]))
        self.assertEqual(texts(self.bob, 3), ["first", "a", AWKWARD])

    def test_an_outage_is_unknown_and_sending_again_is_safe(self) -> None:
        drafts = [Draft("Bob", "two"), Draft("nobody", "bad")]
        network("down")
        try:
            with self.assertRaises(OutcomeUnknown) as raised:
                self.ann.send("Bob", "one", timeout=1)
            self.assertRaises(OutcomeUnknown, self.ann.send_many, drafts[:1], timeout=1)
            self.assertRaises(OutcomeUnknown, self.ann.send_many, drafts, timeout=1)
            self.assertRaises(OutcomeUnknown, self.ann.groups.create, "Later", timeout=1)
            self.assertRaises(Unreachable, list, self.bob.fetch(timeout=1))
            self.assertEqual([message.text for message in self.ann.outbox()], ["one", "two"])
        finally:
            network("up")
        self.ann.send("Bob", "one", id=raised.exception.id)
        self.ann.send_many(drafts[:1])
        self.assertEqual(texts(self.bob, 2), ["one", "two"])

    def test_only_the_programs_own_refusal_is_one(self) -> None:
        cut_short = 'printf \'{"type": "se\'; kill -9 $$'
        for number, (script, kind) in enumerate(
            {"exit 3": Refused, "exit 101": OutcomeUnknown, cut_short: OutcomeUnknown}.items()
        ):
            (program := Path(f"stand-in-{number}").absolute()).write_text(f"#!/bin/sh\n{script}")
            program.chmod(0o700)
            client = Client("none", program=program)
            self.assertRaises(kind, client.send, "Bob", "x")
            self.assertRaises(kind, client.send_many, [Draft("Bob", "x")])
        self.assertRaises(Failed, next, client.follow())
        self.assertRaises(Failed, next, Client("none", program="true").follow())

    def test_no_invite_or_name_is_on_a_command_line(self) -> None:
        program = Path("tells").absolute()
        program.write_text('#!/bin/sh\necho "$@" >&2\nexit 1\n')
        program.chmod(0o755)
        client = Client("none", program=program)
        calls: list[Callable[[], object]] = [
            lambda: Client.create("none", "Secret", program=program),
            lambda: client.send("Secret", id="Secret"),
            lambda: client.groups.create("Secret"),
            lambda: next(client.fetch("Secret")),
        ]
        for call in calls:
            self.assertRaisesRegex(Failed, "^(?!.*Secret).*--json", call)

    def test_a_locked_home(self) -> None:
        Path("right").write_text("a long enough passphrase\n")
        Path("wrong").write_text("some other passphrase\n")
        locked = Client.create("locked", INVITE.read_text(), passphrase_file="right")
        self.ann.send(locked.address(), "secret")
        self.assertEqual(texts(locked, 1), ["secret"])
        self.assertRaises(Failed, Client("locked", passphrase_file="wrong").outbox)

    def test_groups(self) -> None:
        ann, bob = self.ann.groups, self.bob.groups
        self.assertTrue(ann.create("-wells", announce=True).in_force)
        ann.add("-wells", [self.bob.address()] * 201)
        ann.rename("-wells", "Wells")
        self.ann.send("Wells", "before")
        with self.assertLogs("swarmpost") as logs:
            while not bob.all():
                list(self.bob.fetch())
        self.assertIn("added you", str(logs.output))
        bob.join(bob.all()[0].name)
        self.assertEqual([(one.group, one.text) for one in mail(self.bob, 1)], [("Wells", "before")])
        self.assertEqual([(one.state, one.may_post, one.member_count) for one in bob.all()], [("active", False, 2)])
        for change, is_admin in (ann.promote, True), (ann.demote, False):
            change("Wells", "Bob")
            self.assertEqual([one.admin for one in ann.members("Wells") if one.name == "Bob"], [is_admin])
        for change, is_poster in (ann.add_posters, True), (ann.remove_posters, False):
            change("Wells", "Bob")
            self.assertEqual([one.poster for one in ann.members("Wells") if one.name == "Bob"], [is_poster])
        ann.remove("Wells", "Bob")
        self.assertEqual(ann.log("Wells")[-1].people, [self.bob.address()])
        self.ann.send("Wells", "after")
        self.assertEqual(texts(self.bob, 1), ["before"])
        self.assertRaises(BadInput, ann.confirm, "No such group")
        self.assertRaises(BadInput, ann.cancel, "No such group")
        ann.leave("Wells", close=True)
        self.assertNotIn("active", [one.state for one in ann.all()])
