"""The clumsy operator's machines and folders, where one node's key may be in several places."""

import os
import shutil
import signal
import subprocess
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from functools import cached_property
from pathlib import Path

from fleet import STOP_SECONDS, Fleet, Json, Node, StuckError
from record import Record, now
from sandbox import MEMORY
from wires import new_machine

# What an operator keeps of each node, and can put back.
PAPERS = ("node.toml", "node.key")
BRIEFLY = ("--timeout", "3s")
# Gives a process its own machine's memory, so that runtime folders are where the manual says.
WITH_MEMORY = ("unshare", "--mount", "sh", "-c", f'mount --bind "$0" {MEMORY} && exec "$@"')


def say(words: str) -> None:
    print(f"{now():6.1f} s  {words}", flush=True)


def is_running(site: Node) -> bool:
    return site.process is not None and site.process.poll() is None


@dataclass(eq=False)
class Identity:
    """One admitted key. Each folder that was set up to run it is a site, and `home` is meant to."""

    home: Node
    sites: list[Node]
    # As the roster has it, such as n12.
    name: str = ""
    backups: list[Path] = field(default_factory=list)
    # Whether the operator may have spoilt it since the network was last seen to be well.
    harmed: bool = False
    # Whether a file changed under its process, which need not notice before the scrub.
    needs_restart: bool = False
    # Whether its machine is gone, so that it has to be declared lost and replaced.
    is_dead: bool = False
    is_replaced: bool = False

    @property
    def role(self) -> str:
        return self.home.role


class Estate(Fleet):
    def __init__(self, binary: Path, root: Path, record: Record) -> None:
        super().__init__(binary, root, MEMORY, record)
        self.identities: list[Identity] = []
        # Those that have left the roster. Their folders are still there.
        self.former: list[Identity] = []
        self.under_systemd: set[Node] = set()
        self.card_files: list[Path] = []
        self.shelved = 0
        # When mail was last given up, with --yes or by restoring everything.
        self.gave_up_at = 0.0
        for folder in ("logs", "papers", "shelf"):
            (root / folder).mkdir()

    def having(self, role: str) -> list[Identity]:
        return [identity for identity in self.identities if identity.role == role]

    def shelf(self, label: str) -> Path:
        """A new path, for a backup or for something that is set aside."""
        self.shelved += 1
        return self.root / "shelf" / f"{self.shelved}-{label}"

    def own(self, path: Path) -> Path:
        """Nothing is changed but what this run made. Its MEMORY is private."""
        if not any(folder in path.resolve().parents for folder in (self.root.resolve(), MEMORY)):
            raise ValueError(f"{path} is not this run's")
        return path

    def delete(self, path: Path) -> None:
        subprocess.run(["rm", "-rf", self.own(path)], check=False, capture_output=True)

    def copy(self, source: Path, target: Path) -> None:
        """Over what is there, and in place. Files may come and go meanwhile."""
        self.own(target).parent.mkdir(parents=True, exist_ok=True)
        subprocess.run(["cp", "-aT", self.own(source), target], check=False, capture_output=True)

    def move(self, source: Path, target: Path) -> None:
        """It fails if a running node has just made the target again."""
        if source.exists():
            self.own(target).parent.mkdir(parents=True, exist_ok=True)
            line = ["mv", "-T", str(self.own(source)), str(target)]
            subprocess.run(line, check=False, capture_output=True)

    def papers(self, site: Node) -> Path:
        return self.root / "papers" / site.folder.name

    def keep_papers(self, site: Node) -> None:
        for name in PAPERS:
            self.copy(site.folder / name, self.papers(site) / name)

    def enrol(self, nodes: list[Node], verb: str, *options: object) -> None:
        for node in nodes:
            settings = node.folder / "node.toml"
            settings.write_text(settings.read_text().replace(f'runtime = "{node.runtime}"', ""))
            self.keep_papers(node)
        super().enrol(nodes, verb, *options)
        self.identities += [Identity(node, [node]) for node in nodes]
        self.card_files.append(self.shelf("cards"))
        shutil.copy(self.root / "cards", self.card_files[-1])

    def add_one_like(self, identity: Identity) -> None:
        self.enrol([self.create(identity.role)], "admit")
        self.learn_names(self.ask("node", "list"))

    def learn_names(self, roster: list[Json]) -> None:
        names = {row["address"]: f"n{row['node']}" for row in roster}
        for identity in self.identities:
            identity.name = identity.name or names.get(identity.home.address, "")

    def order(self, *words: object, folder: Path | None = None) -> tuple[int, str]:
        """Runs an operator's command that may well be refused, and gives its code and output."""
        done = self.command(*words, "--dir", folder or self.root, *BRIEFLY)
        said = " ".join((done.stdout + done.stderr).split())
        say(f"  {' '.join(map(str, words))}: {done.returncode}, {said:.300}")
        self.record.expect(0 <= done.returncode <= 6, "exit-code", str(done))
        gives_up = "accept-loss" in words and "directory" not in words and "--yes" in words
        # 4 means that it may have been carried out.
        if gives_up and done.returncode in (0, 4):
            self.gave_up_at = now()
        return done.returncode, said

    def new_site(self, identity: Identity, source: Path, same_machine: bool) -> Node:
        """A copy of `source`, with the settings changed to a new address."""
        home, number = identity.home, len(self.nodes) + 1
        name = f"{identity.sites[0].folder.name}-at{number}"
        site = replace(home, folder=self.root / name, port=8000 + 2 * number, process=None)
        if not same_machine:
            site = replace(site, machine=new_machine(number), runtime=self.runtime / name)
        self.copy(source, site.folder)
        settings = (self.papers(home) / "node.toml").read_text()
        for old, new in zip(home.machine.addresses, site.machine.addresses, strict=True):
            settings = settings.replace(f"{old}:", f"{new}:")
        for offset in (0, 1):
            settings = settings.replace(f':{home.port + offset}"', f':{site.port + offset}"')
        self.copy(self.papers(home), self.papers(site))
        (self.papers(site) / "node.toml").write_text(settings)
        self.copy(self.papers(site), site.folder)
        self.nodes.append(site)
        identity.sites.append(site)
        return site

    def log(self, site: Node) -> Path:
        return self.root / "logs" / f"{site.folder.name}.log"

    def start(self, nodes: Iterable[Node]) -> None:
        for site in nodes:
            if is_running(site) or any(site in i.sites and i.is_dead for i in self.identities):
                continue
            self.note_exit(site)
            environment = dict(os.environ)
            (site.runtime / "run").mkdir(parents=True, exist_ok=True)
            if site in self.under_systemd:
                environment["RUNTIME_DIRECTORY"] = str(MEMORY / "run")
            line = [*site.machine.enter, *WITH_MEMORY, str(site.runtime), str(self.binary)]
            with self.log(site).open("ab", buffering=0) as log:
                log.write(f"== started at {now():.1f} s\n".encode())
                site.process = subprocess.Popen(
                    [*line, "node", "run", "--dir", str(site.folder)],
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                    env=environment,
                )

    def stop(self, nodes: list[Node], how: signal.Signals = signal.SIGKILL) -> None:
        for site in nodes:
            self.note_exit(site)
            site.signal(how)
            site.signal(signal.SIGCONT)
        for site in nodes:
            try:
                if site.process:
                    site.process.wait(STOP_SECONDS)
            except subprocess.TimeoutExpired as error:
                raise StuckError(f"{site.folder.name} did not exit") from error
            site.process = None

    def last_words(self, site: Node) -> str:
        return self.log(site).read_text().rpartition("== started")[2].strip().splitlines()[-1]

    def note_exit(self, site: Node) -> None:
        """One bad node never stops a good one."""
        if site.process and (code := site.process.poll()) is not None:
            site.process = None
            what = f"{site.folder.name} exited with {code}: {self.last_words(site)}"
            say(f"  {what}")
            is_good = any(site is each.home and not each.harmed for each in self.identities)
            self.record.expect(code == 0 or not is_good, "bystander", what)

    def forget_memory(self, site: Node) -> None:
        for path in list(site.runtime.glob("*")):
            self.delete(path)

    def card(self, site: Node) -> Path | None:
        """A file with what `config check` prints now."""
        done = self.command("config", "check", "--dir", site.folder)
        if done.returncode:
            return None
        self.card_files.append(self.shelf("card"))
        self.card_files[-1].write_text(done.stdout)
        return self.card_files[-1]

    @cached_property
    def trial(self) -> Path:
        """The nodes' folders of another network, which has taken mail and held elections."""
        folder = self.root / "trial"
        for _ in range(2):
            self.must("local", "up", "--dir", folder)
            self.must("check", "--dir", folder)
            self.must("local", "down", "--dir", folder)
        return folder / "nodes"
