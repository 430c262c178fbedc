"""Episodes in which part of the network goes silent and stays so, while followers wait for mail."""

import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from itertools import combinations
from signal import SIGCONT, SIGSTOP

from check import IDLE_SECONDS, VISIBLE_SECONDS, Checker
from episodes import episode
from faults import Faults
from fleet import DUTIES, Fleet, Node
from record import Detour, Send, now
from wires import WORKERS, Drop, Machine, both_ways, counting_strays, dropping, one_way, roaming
from workers import Device, Letter

# Enough that every relay is in use, and every member has a reader.
FOLLOWERS = 24
# How long a fault is left in place for late mail, so that a failure says how late it was.
PATIENCE_SECONDS = 60
# The longest that `fetch` waits between dials.
REDIAL_SECONDS = 8
# TCP's timer doubles from 0.2 s, so it resends after about 6.5 s and 13 s. This ends in between.
SHORT_CUT_SECONDS = 7.5
# Larger messages go in parts.
WHOLE_BYTES = 8000
GUARD, MIDDLE = "swarmpost_worker_links", "swarmpost_middle_circuits"
MEMBER = "swarmpost_member_subscriptions"
READING_DUTIES = ("read", "middle")

Fault = AbstractContextManager[None]


def machines(nodes: list[Node]) -> list[Machine]:
    return [node.machine for node in nodes]


@contextmanager
def paused(nodes: list[Node]) -> Iterator[None]:
    for node in nodes:
        node.signal(SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            node.signal(SIGCONT)


def without_udp(fleet: Fleet) -> Fault:
    return dropping(one_way([WORKERS], machines(fleet.of("relay")), "ip protocol udp"))


class Crowd:
    """Followers of their own mailboxes and one group. Each has a sender, and no other mail."""

    def __init__(self, faults: Faults, pool: ThreadPoolExecutor) -> None:
        self.crew, self.record, self.draw, self.pool = faults.crew, faults.record, faults.draw, pool
        self.followers = list(pool.map(self.crew.guest, ["follower"] * FOLLOWERS))
        self.poster, *self.senders = pool.map(self.crew.guest, ["sender"] * (FOLLOWERS + 1))
        self.group = f"crowd{next(self.crew.labels)}"
        addresses = (follower.address for follower in self.followers)
        self.poster.must("group", "create", self.group, *addresses, "--wait")
        list(pool.map(lambda device: device.must("sync"), self.followers + self.senders))
        for follower in self.followers:
            follower.mailboxes += (self.group,)
        self.before = {node: node.gauges() for node in self.crew.fleet.nodes}

    def busiest(self, nodes: list[Node], gauge: str) -> Node:
        """The one whose gauge has gained most since the crowd came."""
        gains = {node: node.gauges()[gauge] - self.before[node][gauge] for node in nodes}
        node = max(gains, key=gains.__getitem__)
        self.record.expect(gains[node] > 0, "audit", f"no {node.role} node serves the followers")
        return node

    def busiest_relay(self, duty: str) -> Node:
        return self.busiest(self.crew.fleet.relays(duty), MIDDLE if duty == "middle" else GUARD)

    def letters(self) -> list[Letter]:
        """A post, and then a letter for each follower."""
        names = [self.group, *(follower.name for follower in self.followers)]
        return [self.crew.letter(self.draw, name) for name in names]

    def send(self, letters: list[Letter], seconds: int) -> list[Send]:
        senders = [self.poster, *self.senders]
        return list(self.pool.map(partial(Device.send, seconds=seconds), senders, letters))

    def write(self, when: str) -> list[Letter]:
        """Writes to all at once, and waits until they have shown it."""
        letters = self.letters()
        sends = self.send(letters, 30)
        for send in sends:
            self.record.expect(send.code == 0, "available", f"{when}: {send}")
        slowest = max(send.ended - send.began for send in sends)
        deadline = now() + PATIENCE_SECONDS
        time.sleep(VISIBLE_SECONDS + 0.5)
        while (waits := self.waits(letters))[-1] > PATIENCE_SECONDS and now() < deadline:
            time.sleep(1)
        late = sum(wait > VISIBLE_SECONDS for wait in waits)
        print(
            f"          {when}: saved within {slowest:.1f} s; shown within {waits[-1]:.1f} s"
            f" of that, {late} of {len(waits)} late",
            flush=True,
        )
        return letters

    def expect_shown(self, letters: list[Letter]) -> None:
        for follower in self.followers:
            labels = (letter.label for letter in letters if letter.to in follower.mailboxes)
            shown = {s.label for s in self.record.shown if s.device == follower.name}
            missing = set(labels) - shown
            self.record.expect(not missing, "available", f"{follower.name} lacks {missing}")

    def waits(self, letters: list[Letter]) -> list[float]:
        checker = Checker(self.record)
        saved = [checker.saved[x.label] for x in letters if x.label in checker.saved]
        waits = [
            checker.shown_at(follower.name, send.label) - send.ended
            for follower in self.followers
            for send in saved
            if send.to in follower.mailboxes
        ]
        return sorted(waits) or [0]


class Outages:
    def __init__(self, faults: Faults) -> None:
        self.faults, self.fleet, self.record = faults, faults.fleet, faults.record
        self.crew = faults.crew

    @contextmanager
    def crowd(self, quiet_seconds: float = 1, *, senders_online: bool = False) -> Iterator[Crowd]:
        done = threading.Event()
        with ThreadPoolExecutor(3 * FOLLOWERS + 1) as pool:
            crowd, jobs = Crowd(self.faults, pool), []
            follow = partial(Device.fetch, seconds=threading.TIMEOUT_MAX, follow=True, until=done)
            try:
                if senders_online:
                    jobs += [pool.submit(follow, sender) for sender in crowd.senders]
                for follower in crowd.followers:
                    jobs.append(pool.submit(follow, follower))
                    # A fault then meets their keep-alives in every phase.
                    time.sleep(VISIBLE_SECONDS / FOLLOWERS)
                time.sleep(quiet_seconds)
                yield crowd
            finally:
                done.set()
            for job in jobs:
                job.result()

    def idle_crowd(self, *, senders_online: bool = False) -> AbstractContextManager[Crowd]:
        quiet_seconds = IDLE_SECONDS + self.faults.draw.uniform(5, 15)
        return self.crowd(quiet_seconds, senders_online=senders_online)

    def serve(self, crowd: Crowd, when: str, fault: Fault) -> None:
        """The fault leaves every swarm a quorum and every worker a path, so mail must flow."""
        with fault, self.record.spell("served"):
            crowd.write(when)
            self.faults.expect_newcomer(when)

    def others(self, nodes: list[Node], role: str = "") -> list[Machine]:
        return machines([n for n in self.fleet.nodes if n not in nodes and role in ("", n.role)])

    def unplugged(self, node: Node) -> Fault:
        return dropping(both_ways([node.machine], [WORKERS, *self.others([node])]))

    @episode
    def idle_relay_paused(self) -> None:
        for duty in READING_DUTIES:
            with self.idle_crowd() as crowd:
                self.serve(crowd, f"a {duty} relay paused", paused([crowd.busiest_relay(duty)]))

    @episode
    def idle_relay_unplugged_on_tcp(self) -> None:
        """Senders stay online, since time spent dialling would be the followers' gain."""
        for duty in READING_DUTIES:
            with without_udp(self.fleet), self.idle_crowd(senders_online=True) as crowd:
                relay = crowd.busiest_relay(duty)
                self.serve(crowd, f"a {duty} relay unplugged, and no UDP", self.unplugged(relay))
            self.fleet.settle()

    @episode
    def idle_guard_unreachable(self) -> None:
        """No node sees anything wrong."""
        with self.idle_crowd() as crowd:
            cut = both_ways([crowd.busiest_relay("read").machine], [WORKERS])
            self.serve(crowd, "a guard cut off from workers", dropping(cut))

    @episode
    def idle_relay_cut_off(self) -> None:
        """The guard reaches no middle, but still answers its workers' probes."""
        with self.idle_crowd() as crowd:
            relay = crowd.busiest_relay("read")
            cut = both_ways([relay.machine], self.others([relay]))
            self.serve(crowd, "a guard cut off from nodes", dropping(cut))

    @episode
    def idle_member_paused(self) -> None:
        with self.idle_crowd() as crowd:
            self.serve(
                crowd, "a member paused", paused([crowd.busiest(self.fleet.of("storage"), MEMBER)])
            )

    @episode
    def idle_member_unplugged(self) -> None:
        with self.idle_crowd() as crowd:
            member = crowd.busiest(self.fleet.of("storage"), MEMBER)
            self.serve(crowd, "a member unplugged", self.unplugged(member))

    @episode
    def idle_address_changed(self) -> None:
        with self.idle_crowd() as crowd:
            self.serve(crowd, "at a new address", roaming(machines(self.fleet.of("relay"))))

    @episode
    def no_way_round_relays(self) -> None:
        """Workers could reach every node. They must try only relays, even when none answers."""
        relays = self.fleet.of("relay")

        def work(device: Device, seconds: int) -> None:
            device.send(self.faults.letter(), seconds)
            device.fetch(seconds)
            device.run("doctor")

        with counting_strays(machines(relays)) as strays:
            known = self.crew.guest("known")
            work(known, 4)
            with dropping(both_ways(machines(relays), [WORKERS])), ThreadPoolExecutor() as pool:
                list(pool.map(work, [known, self.crew.guest("newcomer")], [15, 15]))
            self.record.strays.append(before := strays())
            self.fleet.must("node", "list")
            self.record.expect(strays() > before, "audit", "the operator's dial was not counted")
        time.sleep(REDIAL_SECONDS)

    def partition(self, when: str, drops: list[Drop]) -> None:
        with self.crowd() as crowd:
            self.serve(crowd, when, dropping(drops))
        self.fleet.settle()

    @episode
    def minority_cut_off(self) -> None:
        """Relays still reach the two stale members, which must not say that a mailbox ends."""
        two = self.faults.swarm()[:2]
        cut = both_ways(machines(two), self.others(two, "storage"))
        self.partition("two members cut off from their swarm", cut)

    @episode
    def one_way_cuts(self) -> None:
        two = self.faults.swarm()[:2]
        rest = self.others(two, "storage")
        self.partition("two members unheard", one_way(machines(two), rest))
        self.partition("two members deaf", one_way(rest, machines(two)))
        relay = self.faults.draw.choice(self.fleet.relays("read"))
        self.partition("a guard unheard by workers", one_way([relay.machine], [WORKERS]))

    @episode
    def partial_cuts(self) -> None:
        """Each cut leaves a detour, so nodes disagree about who is alive."""
        a, b, c, *_ = machines(self.faults.swarm())
        relays, storage = machines(self.fleet.of("relay")), machines(self.fleet.of("storage"))
        self.partition("a member cut off from two others", both_ways([a], [b, c]))
        self.partition("two members cut off from relays", both_ways([a, b], relays))
        middle = machines(self.fleet.relays("middle")[:1])
        self.partition("a middle cut off from storage", both_ways(middle, storage))

    @episode
    def one_relay_after_another(self) -> None:
        """Only one is ever cut off. The two are the only ones with their duty."""
        for duty in READING_DUTIES:
            first, second = self.faults.draw.sample(self.fleet.relays(duty), 2)
            with self.crowd() as crowd:
                with self.unplugged(first):
                    time.sleep(SHORT_CUT_SECONDS)
                self.serve(crowd, "a relay unplugged as another returns", self.unplugged(second))
            self.fleet.settle()

    @episode
    def no_majority(self) -> None:
        """Every node runs, and relays reach them all, but no three members reach each other."""
        storage = machines(self.fleet.of("storage"))
        sides = [storage[start : start + 2] for start in range(0, len(storage), 2)]
        split = [drop for pair in combinations(sides, 2) for drop in both_ways(*pair)]
        # Here the first two are heard, so their entries reach a majority that cannot answer.
        for drops in (split, one_way(storage[2:], storage)):
            sender = self.crew.guest("refused")
            sender.must("sync")
            with dropping(drops), self.record.spell("no-quorum"):
                for _ in range(3):
                    self.faults.send_and_withdraw(sender)
                    sender.fetch(2)
            self.faults.expect_service("after a partition")
            self.fleet.settle()

    def storm(self, seconds: float, leaving: list[Node]) -> None:
        """Splits storage and directory nodes anew every second or two, and crashes some."""
        draw, deadline = self.faults.draw, now() + seconds
        while now() < deadline:
            nodes = self.fleet.of("storage") + self.fleet.of("directory")
            side = draw.sample(nodes, draw.randint(1, len(nodes) // 2))
            rest = machines([node for node in nodes if node not in side])
            ends = draw.sample([machines(side), rest], 2)
            with dropping(draw.choice([one_way, both_ways])(ends[0], ends[1])):
                time.sleep(draw.uniform(0.5, 2))
                staying = [node for node in nodes if node not in leaving]
                with self.fleet.killed(draw.sample(staying, draw.randint(0, 2))):
                    time.sleep(draw.uniform(0, 1))
            time.sleep(draw.uniform(0, 1))

    @episode
    def cuts_in_a_move(self) -> None:
        """Six storage nodes join and all the old ones retire, while partitions come and go."""
        old = self.fleet.of("storage")
        names = [self.fleet.name(node) for node in old]
        self.fleet.enrol([self.fleet.create("storage") for _ in range(6)], "admit")
        self.storm(20, leaving=[])
        self.fleet.settle()
        self.fleet.must("node", "retire", *names, "--no-wait")
        self.storm(20, leaving=old)
        for node in old:
            self.fleet.expect_retirement(node)
        self.faults.expect_service("after a move through partitions")

    def two_of_nine_relays(self, how: Callable[[list[Node]], Fault]) -> None:
        """Some workers lose two guards in a row, so followers may take more than 5 s."""
        added = [self.fleet.create("relay") for _ in DUTIES]
        self.fleet.enrol(added, "admit")
        self.fleet.settle()
        for duty in DUTIES:
            two = self.faults.draw.sample(self.fleet.relays(duty), 2)
            with self.crowd() as crowd, how(two):
                crowd.expect_shown(crowd.write(f"two {duty} relays of three down"))
                self.faults.expect_newcomer(f"with two {duty} relays down")
            self.fleet.settle()
        for node in added:
            self.fleet.search_running(node)
        self.faults.retire(added, crash=[])

    @episode
    def two_of_nine_relays_killed(self) -> None:
        self.two_of_nine_relays(self.fleet.killed)

    @episode
    def two_of_nine_relays_paused(self) -> None:
        self.two_of_nine_relays(paused)

    @episode
    def one_duty_down(self) -> None:
        """No relay stands in for another duty. Mail must move once one of the two is back."""
        down = self.faults.draw.choice(DUTIES)
        killed, stalled = self.faults.draw.sample(self.fleet.relays(down), 2)
        with self.crowd() as crowd:
            earlier = crowd.letters()
            # The senders dial afresh, while the followers lose the links that they have open.
            writers = [crowd.poster, *crowd.senders, *crowd.followers]
            replies = [self.faults.letter() for _ in crowd.followers]

            def note(device: Device, task: str, duty: str, succeeded: bool) -> None:
                self.record.detours.append(Detour(device.name, task, duty, down, succeeded))

            with paused([stalled]):
                with self.fleet.killed([killed]):
                    send = partial(Device.send, seconds=30)
                    sends = list(crowd.pool.map(send, writers, earlier + replies))
                    time.sleep(VISIBLE_SECONDS)
                    checker = Checker(self.record)
                for writer, sent in zip(writers, sends, strict=True):
                    note(writer, f"send {sent.label}", "send", sent.code == 0)
                for follower in crowd.followers:
                    for sent in checker.owed(follower.name, follower.mailboxes):
                        shown = (follower.name, sent.label) in checker.first_shown
                        note(follower, f"show {sent.label}", "read", shown)
                later = crowd.write("once one of two relays is back")
                wait = crowd.waits(later)[-1]
                self.record.expect(wait <= VISIBLE_SECONDS, "available", f"resumed in {wait:.1f} s")
                # `send` ends once its own message is saved, and that overtakes one in parts.
                whole = [x for x in earlier if len(x.text.encode() + x.file) <= WHOLE_BYTES]
                crowd.expect_shown(whole + later)
                list(crowd.pool.map(lambda device: device.must("sync"), writers))
                time.sleep(VISIBLE_SECONDS)
                crowd.expect_shown(earlier)
