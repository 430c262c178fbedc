"""How the operator puts things right, by what the status, a node's refusal and the manual say."""

import re
import time
from collections.abc import Callable
from pathlib import Path
from signal import SIGCONT, SIGTERM

from estate import BRIEFLY, PAPERS, Estate, Identity, is_running, say
from fleet import HEAL_SECONDS, Json, Node, StuckError
from record import now

# How long the status may take to name a fault, once it answers at all.
NOTICE_SECONDS = 15
# How long a node may take to notice that its folder has changed.
SELF_CHECK_SECONDS = 2
# How long a harmed node is left to recover unaided, while the status names it.
PATIENCE_SECONDS = 8
# Findings that ask for nothing.
HARMLESS = ("spare", "hot", "few_relays", "udp_buffers", "few_shards", "sites_unknown")
COPY_FINDING = "clone"
# The manual says to leave such a node running, since a restart begins its search again.
REPAIRING = "entries are damaged"


class Mender:
    """Acts on a node only if it is not running, or if it was harmed and the status names it."""

    def __init__(self, estate: Estate) -> None:
        self.estate = estate
        self.last_heard = ""
        self.on_accepting: Callable[[], None] | None = None
        self.named_since: dict[Identity, float] = {}
        self.copied_since: dict[Identity, float] = {}
        self.exited_beside_copy: set[Identity] = set()

    def mend(self, on_accepting: Callable[[], None] | None = None) -> None:
        """Returns once the status is content, which is when the harm counts as over.

        Without `on_accepting`, the harm was within the promises, and no mail is given up.
        """
        self.on_accepting = on_accepting
        estate, deadline = self.estate, now() + HEAL_SECONDS
        say("mending")
        estate.stop([site for identity in estate.former for site in identity.sites])
        for site in estate.nodes:
            site.signal(SIGCONT)
        for identity in (each for each in estate.identities if each.needs_restart):
            estate.stop([identity.home], SIGTERM)
            identity.needs_restart = False
        noticed_by = now() + SELF_CHECK_SECONDS
        self.look()
        time.sleep(max(0, noticed_by - now()))
        while not self.look():
            if now() > deadline:
                raise StuckError(f"no remedy worked in {HEAL_SECONDS} s")
            time.sleep(0.5)
        for identity in estate.identities:
            identity.harmed = False

    def look(self) -> bool:
        """Does what is called for now, and says whether all is well."""
        estate = self.estate
        started = [self.keep_running(identity) for identity in estate.identities]
        if (estate.root / "operator.key.new").exists():
            estate.order("network", "replace-key")
        status = estate.ask("network", "status", *BRIEFLY)
        roster = estate.ask("node", "list", *BRIEFLY) if status else []
        if not roster or any(each["kind"] == "leaderless" for each in status[0]["findings"]):
            self.wake_directory()
            return False
        self.follow_roster(roster)
        findings = [each for each in status[0]["findings"] if each["kind"] not in HARMLESS]
        said = "; ".join(finding["message"] for finding in findings)
        self.hear(f"{status[0]['verdict']}: {said:.400}")
        if self.on_accepting and re.search("accept.(the )?loss", said):
            swarms = sorted(set(re.findall(r"swarm\d+", said)))
            if 0 in [estate.order("network", "accept-loss", swarm, "--yes")[0] for swarm in swarms]:
                self.on_accepting()
        # One harmed directory node is within the promises, and must need no command.
        if "network resume" in said and sum(d.harmed for d in estate.having("directory")) > 1:
            estate.order("network", "resume", "--yes")
        copies = [self.stop_copies(identity, findings) for identity in estate.identities]
        for identity in estate.identities:
            if (
                identity.harmed
                and not identity.is_dead
                and REPAIRING not in said
                and re.search(rf"\b{identity.name}\b", said)
            ):
                self.attend(identity)
            else:
                self.named_since.pop(identity, None)
        is_content = status[0]["ready"] and status[0]["settled"] and not findings
        all_run = all(is_running(identity.home) for identity in estate.identities)
        return is_content and all_run and not any(started + copies)

    def hear(self, words: str) -> None:
        if words != self.last_heard:
            say(f"  {words}")
        self.last_heard = words

    def keep_running(self, identity: Identity) -> bool:
        site = identity.home
        if is_running(site) or identity.is_dead:
            return False
        if self.copied_since.pop(identity, None) is not None:
            # The status had no two processes to name. A second exit means that a copy bars it.
            if identity in self.exited_beside_copy:
                self.estate.stop([each for each in identity.sites if each is not site])
            self.exited_beside_copy.add(identity)
        if site.process and site.process.returncode and not self.put_back_papers(site):
            self.heed(site, self.estate.last_words(site))
        self.estate.start([site])
        return True

    def put_back_papers(self, site: Node) -> bool:
        """The manual says to write the settings again, and to copy the network file again."""
        estate = self.estate
        kept = [estate.papers(site) / name for name in PAPERS]
        wrong = [path for path in kept if not same(path, site.folder / path.name)]
        network = site.folder / "network.toml"
        if not any(same(p, network) for p in estate.root.glob("shelf/*-operator/network.toml")):
            wrong += [p for p in [estate.root / "network.toml"] if not same(p, network)]
        for path in wrong:
            say(f"put back {site.folder.name}/{path.name}")
            estate.delete(site.folder / path.name)
            estate.copy(path, site.folder / path.name)
        return bool(wrong)

    def heed(self, site: Node, words: str) -> None:
        """Sets aside the part of a harmed node's folder that a message names."""
        is_harmed = any(site in each.sites and each.harmed for each in self.estate.identities)
        named = re.search(rf"{re.escape(str(site.folder))}/((data|keys)[\w/.-]*\b)", words)
        if is_harmed and named:
            say(f"set aside {site.folder.name}/{named[1]}")
            self.estate.move(site.folder / named[1], self.estate.shelf("aside"))

    def attend(self, identity: Identity) -> None:
        waited = now() - self.named_since.setdefault(identity, now())
        if self.put_back_papers(identity.home) or waited > PATIENCE_SECONDS:
            say(f"restart {identity.home.folder.name}")
            self.estate.stop([identity.home], SIGTERM)
            self.estate.start([identity.home])
            del self.named_since[identity]

    def wake_directory(self) -> None:
        self.hear("the directory has no leader")
        for identity in self.estate.having("directory"):
            if identity.is_dead:
                self.estate.order("node", "declare-lost", identity.name)
            elif identity.harmed:
                self.estate.stop([site for site in identity.sites if site is not identity.home])
                self.attend(identity)
        accept = ("network", "accept-loss", "directory")
        is_ruined = sum(identity.harmed for identity in self.estate.having("directory")) > 1
        if is_ruined and "--yes" in self.estate.order(*accept)[1]:
            self.estate.order(*accept, "--yes")

    def follow_roster(self, roster: list[Json]) -> None:
        """Learns names, forgets nodes that have left, and keeps each node's address admitted."""
        estate, rows = self.estate, {f"n{row['node']}": row for row in roster}
        estate.learn_names(roster)
        for identity in list(estate.identities):
            if identity.name not in rows:
                say(f"{identity.name} has left the roster")
                estate.stop(identity.sites)
                estate.identities.remove(identity)
                estate.former.append(identity)
                if identity.harmed and not identity.is_replaced:
                    estate.add_one_like(identity)
            elif identity.is_dead:
                self.replace(identity, rows[identity.name])
            elif (address := rows[identity.name]["address"]) != identity.home.address:
                say(f"{identity.name} is on the roster at {address}")
                there = [s for s in identity.sites if s.address == address and is_running(s)]
                if there:
                    identity.home = there[0]
                else:
                    self.admit_again(identity.home)

    def admit_again(self, site: Node) -> None:
        card = self.estate.card(site)
        if card and "delete the file `card`" in self.estate.order("network", "admit", card)[1]:
            self.estate.delete(site.folder / "card")

    def replace(self, dead: Identity, row: Json) -> None:
        if row["state"] == "active":
            self.estate.order("node", "declare-lost", dead.name)
        if not dead.is_replaced:
            self.estate.add_one_like(dead)
            dead.is_replaced = True
        elif row["state"] == "lost" and not row["shards"]:
            self.estate.order("node", "retire", dead.name, "--no-wait")

    def stop_copies(self, identity: Identity, findings: list[Json]) -> bool:
        """Two processes with one key are left running until the status names them."""
        copies = [s for s in identity.sites if s is not identity.home and is_running(s)]
        if not copies:
            self.copied_since.pop(identity, None)
            self.exited_beside_copy.discard(identity)
            return False
        said = " ".join(each["message"] for each in findings if each["kind"] == COPY_FINDING)
        is_named = bool(re.search(rf"\b{identity.name}\b", said))
        # A copy whose key or network file was spoilt is no second process of this node.
        is_plain = all(
            is_running(site) and not self.put_back_papers(site) for site in (identity.home, *copies)
        )
        if not is_named and is_plain:
            if now() - self.copied_since.setdefault(identity, now()) < NOTICE_SECONDS:
                return True
            self.estate.record.expect(False, "unnamed-copy", copies[0].folder.name)
        say(f"stop {', '.join(site.folder.name for site in copies)}")
        self.estate.stop(copies)
        return True


def same(one: Path, other: Path) -> bool:
    return other.is_file() and one.read_bytes() == other.read_bytes()
