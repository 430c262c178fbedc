"""Machines for `swarmpost fleet`. Each has its own address and files, a real systemd and a real sshd."""

from own_machines import CGROUP, FOLDER

import contextlib
import os
import shutil
import signal
import subprocess
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

import local_network as kit
from local_network import NET, Result, each, need, within

INVENTORY = NET / "fleet.toml"
SSH = FOLDER / "ssh"
UNITS = {
    "sysinit.target": "[Unit]\nDefaultDependencies=no\nWants=systemd-journald.service\n",
    "basic.target": "[Unit]\nDefaultDependencies=no\n",
    "network-online.target": "[Unit]\n",
    "multi-user.target": "[Unit]\nWants=sshd.service\n",
    "sshd.service": "[Service]\nExecStart=/usr/sbin/sshd -D -f /etc/ssh/test/config\n",
    **{
        name: Path("/lib/systemd/system", name).read_text()
        for name in ["systemd-journald.service", "systemd-journald.socket", "systemd-journald-dev-log.socket"]
    },
}
SSHD = "HostKey /etc/ssh/test/host\nAuthorizedKeysFile /etc/ssh/test/operator.pub\nStrictModes no\nUsePAM no\n"


def call(*words: object) -> str:
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, stdin=subprocess.DEVNULL)
    need(done.returncode == 0, f"{words}: {done.stderr.strip()}")
    return done.stdout


def prepare() -> None:
    for step in "link set lo up", "link add lan up type bridge", "address add 10.0.0.1/16 dev lan":
        call("ip", *step.split())
    SSH.mkdir()
    for key in "host", "operator":
        call("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", SSH / key)
    (SSH / "known").write_text("10.0.* " + (SSH / "host.pub").read_text())
    (SSH / "client").write_text(f"IdentityFile {SSH}/operator\nIdentitiesOnly yes\nUserKnownHostsFile {SSH}/known\n")
    (SSH / "config").write_text(SSHD)
    call("mount", "--bind", SSH / "client", "/etc/ssh/ssh_config")
    NET.mkdir()
    # Every host gets a copy, and a build's line tables would treble it.
    call("strip", "-o", FOLDER / "swarmpost", kit.PROGRAM)
    kit.PROGRAM = str(FOLDER / "swarmpost")


class Host:
    def __init__(self, site: str, name: str, address: str, duty: str, more: str = "") -> None:
        self.site, self.name, self.address, self.duty, self.more = site, name, address, duty, more
        self.folder = FOLDER / name
        self.files = self.folder / "files"
        for part in "files/usr/lib/test-units", "work", "root", "enabled":
            (self.folder / part).mkdir(parents=True)
        for unit, text in UNITS.items():
            (self.files / "usr/lib/test-units" / unit).write_text(text)
        shutil.copytree(SSH, self.files / "etc/ssh/test")
        (self.files / "etc/ssh/test/operator").unlink()
        (self.files / "etc/hosts").write_text(f"127.0.0.1 localhost {os.uname().nodename}\n")
        (self.files / "etc/machine-id").write_text(uuid.uuid4().hex + "\n")
        self.network = self.folder / "network"
        self.network.touch()
        call("unshare", f"--net={self.network}", "true")
        link = "h" + address.replace(".", "-")
        call(*f"ip link add {link} up master lan type veth peer name lan netns {self.network}".split())
        for step in "link set lo up", "link set lan up", f"address add {address}/16 dev lan":
            call("nsenter", f"--net={self.network}", "ip", *step.split())
        self.boots = 0
        self.boot()

    def boot(self) -> None:
        self.boots += 1
        self.cgroup = CGROUP / f"{self.name}-{self.boots}"
        self.cgroup.mkdir()
        (self.folder / "boot_id").write_text(f"{uuid.uuid4()}\n")
        enter = ["sh", "-c", 'echo 0 >"$0/cgroup.procs" && exec "$@"', self.cgroup, "nsenter", f"--net={self.network}"]
        unshare = "unshare --mount --pid --fork --uts --ipc --cgroup".split()
        boot = [*enter, *unshare, Path(__file__).with_name("boot"), self.folder]
        with open(self.folder / "log", "w") as log:
            self.process = subprocess.Popen(list(map(str, boot)), stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        within(120, lambda: self.process.poll() is not None or self.ssh("true").returncode == 0)
        need(self.ssh("true").returncode == 0, f"{self.name} did not boot: {(self.folder / 'log').read_text()}")

    def cut_power(self) -> None:
        (self.cgroup / "cgroup.kill").write_text("1")
        self.process.wait()
        need(within(60, lambda: "populated 0" in (self.cgroup / "cgroup.events").read_text()), "a host runs on")

    def ssh(self, command: str, stdin: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(["ssh", "-o", "BatchMode=yes", self.address, command], input=stdin, capture_output=True)

    def sh(self, command: str, stdin: bytes = b"") -> str:
        done = self.ssh(command, stdin)
        need(done.returncode == 0, f"on {self.name}, {command}: {done.stderr.decode()}")
        return done.stdout.decode()

    def processes(self) -> dict[str, str]:
        """Each running node's process."""
        found = {}
        # systemd may remove a unit's cgroup at any moment.
        for group, _, _ in os.walk(self.cgroup / "system.slice/system-swarmpost.slice"):
            with contextlib.suppress(OSError):
                found[Path(group).name] = Path(group, "cgroup.procs").read_text()
        return {unit: pids for unit, pids in found.items() if pids}

    def keys(self) -> dict[str, str]:
        return {key.parent.name: key.read_text() for key in self.files.glob("var/lib/swarmpost/*/node.key")}

    def program(self) -> int | None:
        """The installed one's size."""
        path = self.files / "usr/local/bin/swarmpost"
        return path.stat().st_size if path.exists() else None

    def line(self) -> str:
        return f'{self.name} = {{ address = "{self.address}", duty = "{self.duty}"{self.more} }}'


def boot(duties: dict[str, str], directory: int) -> list[Host]:
    """Boots a host for each duty of each site. The directory is dealt to the sites' first hosts."""
    wanted = [
        (site, f"{site}-{duty}-{place}", f"10.0.{number}.{place}", duty)
        for number, site in enumerate(duties, 1)
        for place, duty in enumerate(duties[site].split(), 1)
    ]
    hosts = each(lambda each: Host(*each), wanted, 8)
    for host in sorted(hosts, key=lambda host: int(host.address.split(".")[-1]))[:directory]:
        host.more += ", directory = true"
    return hosts


def smallest() -> list[Host]:
    """Three sites, any one of which may fail."""
    duties = {"a": "storage storage read send", "b": "storage storage send middle", "c": "storage storage middle read"}
    return boot(duties, directory=3)


def write(hosts: list[Host], top: str = "expect_nodes = 6\n") -> None:
    sites = {host.site: [other.line() for other in hosts if other.site == host.site] for host in hosts}
    INVENTORY.write_text(top + "".join(f"\n[site.{site}]\n" + "\n".join(lines) + "\n" for site, lines in sites.items()))


def fleet(verb: str, *words: object) -> Result:
    """With patience enough for a machine under any load."""
    return kit.run("fleet", verb, INVENTORY, "--json", "--timeout", "2m", *words)


def apply_until(happened: Callable[[], object], *words: object) -> bool:
    """Kills `fleet apply` and its ssh clients once that has happened. Returns whether it was still running."""
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL, "start_new_session": True}
    apply = kit.spawn("fleet", "apply", INVENTORY, "--timeout", "2m", *words, **quiet)
    while apply.poll() is None and not happened():
        time.sleep(0.005)
    if apply.poll() is None:
        os.killpg(apply.pid, signal.SIGKILL)
    return apply.wait() == -signal.SIGKILL


def expect(held: object, otherwise: object) -> None:
    if not held:
        kit.verdict(False, " ".join(str(otherwise).split()))


def apply(*words: object) -> Result:
    """After this, no change is left and the network is healthy."""
    applied = fleet("apply", *words)
    expect(applied.code == 0, f"apply exited with {applied.code}: {applied.err[-600:]}")
    expect(not (left := changes()), f"still to do: {left}")
    status = ["network", "status", "--wait", "3m", "--timeout", "2m"]
    if not within(120, lambda: kit.run(*status).code == 0):
        expect(False, kit.run(*status).out)
    return applied


def refused(code: int, said: str, hosts: list[Host], *words: object) -> None:
    """`fleet apply` must exit with `code`, say that, and leave every node as it is."""

    def state() -> list[object]:
        return [(host.processes(), host.keys(), host.program()) for host in hosts]

    before, result = state(), fleet("apply", *words)
    expect(result.code == code and said in result.err, f"not {code}, {said!r}, but {result.code}: {result.err[-600:]}")
    expect(state() == before, f"hosts were changed, after: {result.err[-600:]}")


def changes() -> list[dict[str, Any]]:
    return fleet("plan").must().lines("change")


def listed() -> list[dict[str, Any]]:
    return kit.run("node", "list", "--json", "--timeout", "2m").must().lines("node")


def invite() -> None:
    (NET / "invite").write_text(kit.run("network", "invite", "--timeout", "2m").must().out)


def another_build(name: str) -> str:
    """The same program with another checksum, which is all that tells one build of a release from the next."""
    path = FOLDER / name
    path.write_bytes((FOLDER / "swarmpost").read_bytes() + name.encode())
    os.chmod(path, 0o755)
    return str(path)


prepare()
