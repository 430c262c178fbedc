"""What a lasting fault may cost a device, and how soon mail resumes (docs/reference/retries.md).

Each device has a wire of its own, and every byte on it counts, headers too.
"""

import random
import signal
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager

from fleet import Fleet, Node, wait_until
from followers import expect_promptly, following, running, shown_at
from ledger import NEVER, VISIBLE_SECONDS, Letter, Person, Town
from outages import machines
from record import now
from scenes import at_once, everyone_reads
from wires import Link, dropping, one_way

MINUTE_BYTES = 300_000
PROBED_SECONDS, BACKED_OFF_SECONDS = 15, 90
GROUPS, GROUPS_MAX = 60, 250


class Outpost:
    """Idle devices and writing ones, by QUIC and by TCP, and one that is in many groups."""

    def __init__(self, town: Town, groups: int = GROUPS) -> None:
        self.town, self.groups = town, groups
        self.office, *self.devices = town.people("office idle idle-tcp writer writer-tcp joiner")
        self.writers = [each for each in self.devices if each.name.startswith("writer")]
        self.links = {device: Link(number) for number, device in enumerate(self.devices)}
        for device, link in self.links.items():
            device.program = (*link.machine.enter, town.fleet.binary)
        joiner = self.devices[-1]
        joiner.know(self.office)
        for number in range(groups):
            self.office.must("group", "create", f"g{number}", joiner.address, "--timeout", 0)
            joiner.boxes.add(f"g{number}")
        self.office.flush()
        at_once(*(device.flush for device in self.devices))

    def without_udp(self) -> AbstractContextManager[None]:
        some = [link.machine for each, link in self.links.items() if each.name.endswith("tcp")]
        return dropping(one_way(some, machines(self.town.fleet.of("relay")), "ip protocol udp"))

    def carried(self) -> list[int]:
        return [link.carried("up") + link.carried("down") for link in self.links.values()]

    def write_to_all(self) -> list[Letter]:
        return [*map(self.office.deliver, self.devices), self.office.deliver(f"g{self.groups - 1}")]

    def meter_a_minute(self, before: list[int], began: float) -> list[Letter]:
        """Returns what the writers queued meanwhile."""
        queued = [writer.send(self.office, 0) for writer in self.writers for _ in range(3)]
        time.sleep(began + 60 - now())
        costs = {
            d.name: b - a for d, a, b in zip(self.devices, before, self.carried(), strict=True)
        }
        print(f"{now():6.1f} s  bytes in the first minute: {costs}", flush=True)
        self.town.expect(max(costs.values()) < MINUTE_BYTES, "failure keeps to its budget", costs)
        self.town.expect(min(before) > 0, "the wires are counted", before)
        return queued


def suffer(
    town: Town, draw: random.Random, fault: Callable[[], AbstractContextManager[None]], limit: int
) -> None:
    outpost = Outpost(town)
    office, devices = outpost.office, outpost.devices
    with outpost.without_udp(), following(devices):
        time.sleep(5)
        expect_promptly(devices, outpost.write_to_all(), "before the fault")
        before, began = outpost.carried(), now()
        with fault():
            queued = outpost.meter_a_minute(before, began)
            time.sleep(draw.uniform(0, 20))
        ended = now()
        # This one starts afresh, so only the writers decide when it sees their mail.
        with following([office]):
            letters = outpost.write_to_all()
            expect_promptly(devices, letters, "after the fault", not_before=ended + VISIBLE_SECONDS)
            while now() < ended + limit and not all(map(office.has, queued)):
                time.sleep(0.2)
            for writer in outpost.writers:
                left = unsent(writer)
                town.expect(not left, "sending resumes in time", f"{writer.name}: {left}")
        sent = max(shown_at(office, letter) for letter in queued) - ended
        read = max(shown_at(d, x) for d in devices for x in letters if x.box in d.boxes) - ended
        print(f"{now():6.1f} s  sending resumed in {sent:.1f} s, and reading in {read:.1f} s")
    for writer in outpost.writers:
        writer.flush(*(letter for letter in queued if letter.author == writer.owner))
    everyone_reads(office, *devices)


@contextmanager
def down(fleet: Fleet, nodes: list[Node]) -> Iterator[None]:
    """The outage is over once they say that they are ready."""
    with fleet.killed(nodes):
        yield
    wait_until("the nodes to be ready", lambda: all(node.page("readyz") for node in nodes))


def budget_without_middles(town: Town, draw: random.Random) -> None:
    middles = town.fleet.relays("middle")
    suffer(town, draw, lambda: down(town.fleet, middles), PROBED_SECONDS)


def budget_without_relays(town: Town, draw: random.Random) -> None:
    """They are unplugged, so no dial gets an error."""
    fleet = town.fleet

    def unplugged() -> AbstractContextManager[None]:
        return dropping([(relay.machine, "iifname eth0") for relay in fleet.of("relay")])

    suffer(town, draw, unplugged, PROBED_SECONDS)


def budget_without_the_swarm(town: Town, draw: random.Random) -> None:
    three = draw.sample(town.fleet.of("storage"), 3)
    suffer(town, draw, lambda: down(town.fleet, three), BACKED_OFF_SECONDS)


def budget_with_restarting_guards(town: Town, draw: random.Random) -> None:
    fleet, guards = town.fleet, town.fleet.relays("read") + town.fleet.relays("send")

    @contextmanager
    def restarting() -> Iterator[None]:
        def restart(own: random.Random) -> None:
            while not done.wait(own.uniform(1, 3)):
                how = own.choice([signal.SIGKILL, signal.SIGTERM])
                wait_until("the guards", lambda: all(guard.page("readyz") for guard in guards))
                fleet.stop(guards, how)
                fleet.start(guards)

        done = threading.Event()
        thread = threading.Thread(target=restart, args=[random.Random(draw.random())])
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()
        fleet.settle()

    suffer(town, draw, restarting, BACKED_OFF_SECONDS)


def budget_with_a_revoked_invite(town: Town, _: random.Random) -> None:
    """A follower would exit, so these have the chat page open."""
    outpost, fleet = Outpost(town), town.fleet
    with outpost.without_udp(), ExitStack() as pages:
        for device in outpost.devices:
            pages.enter_context(running(device, "ui"))
        time.sleep(5)
        fleet.invite.write_text(fleet.must("network", "pass", "rotate"))
        before, began = outpost.carried(), now()
        town.must("network", "pass", "revoke", 1)
        queued = outpost.meter_a_minute(before, began)
        for writer in outpost.writers:
            town.expect(len(unsent(writer)) == 3, "a revoked pass sends nothing", writer.name)
        for person in (outpost.office, *outpost.devices):
            person.must("rejoin", "--invite", fleet.invite)
        ended, sent = now(), NEVER
        while sent == NEVER and now() < ended + BACKED_OFF_SECONDS:
            time.sleep(1)
            sent = NEVER if any(map(unsent, outpost.writers)) else now() - ended
        print(f"{now():6.1f} s  sending resumed {sent:.1f} s after `rejoin`")
        town.expect(sent < NEVER, "sending resumes in time")
    for writer in outpost.writers:
        writer.flush(*(letter for letter in queued if letter.author == writer.owner))
    outpost.write_to_all()
    everyone_reads(outpost.office, *outpost.devices)


def guards_restarted_in_turn(town: Town, draw: random.Random, groups: int = GROUPS) -> None:
    """One is always up, so the budget may not keep a follower from its five seconds."""
    outpost, fleet = Outpost(town, groups), town.fleet
    with outpost.without_udp(), following(outpost.devices):
        time.sleep(5)
        for number, guard in enumerate(fleet.relays("read") * 4, 1):
            fleet.stop([guard], draw.choice([signal.SIGKILL, signal.SIGTERM]))
            expect_promptly(outpost.devices, outpost.write_to_all(), f"restart {number}")
            fleet.start([guard])
            fleet.settle()
            time.sleep(5)


def guards_restarted_at_the_limit(town: Town, draw: random.Random) -> None:
    guards_restarted_in_turn(town, draw, GROUPS_MAX)


def unsent(person: Person) -> list[str]:
    return [line["id"] for line in person.must("outbox").lines if line["type"] == "message"]


STORIES: list[Callable[[Town, random.Random], None]] = [
    budget_without_middles,
    budget_without_relays,
    budget_without_the_swarm,
    budget_with_restarting_guards,
    budget_with_a_revoked_invite,
    guards_restarted_in_turn,
    guards_restarted_at_the_limit,
]
