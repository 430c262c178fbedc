"""Puts the checkout's test hosts on the path, and starts the check again in namespaces of its own."""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "fleet"))

import hosts  # noqa: E402

import local_network as kit  # noqa: E402

NODES = "/var/lib/swarmpost"

with open(hosts.SSH / "client", "a") as settings:
    # The default exchange costs each login a tenth of a second of CPU.
    settings.write("KexAlgorithms curve25519-sha256\nCiphers aes128-gcm@openssh.com\n")

_boot = hosts.Host.boot


def _boot_with_quick_sums(host: hosts.Host) -> None:
    """OpenSSL gives the same sums in a fifth of the time, and every look at a host sums the whole program."""
    if shutil.which("openssl") and not host.boots:
        quick = host.files / "usr/local/sbin/sha256sum"
        quick.parent.mkdir(parents=True)
        quick.write_text("#!/bin/sh\nexec openssl dgst -sha256 -r\n")
        quick.chmod(0o755)
    _boot(host)


hosts.Host.boot = _boot_with_quick_sums


def create(fleet: list[hosts.Host], top: str = "expect_nodes = 6\n") -> None:
    """A healthy network on those hosts, and its invite."""
    hosts.write(fleet, top)
    hosts.fleet("apply").must()
    healthy()
    hosts.invite()


def healthy() -> None:
    status = ["network", "status", "--wait", "1m", "--timeout", "1m"]
    kit.need(kit.within(120, lambda: kit.run(*status).code == 0), "the network is not healthy")


def apply(*words: object, seconds: int = 150) -> kit.Result:
    """`fleet apply` in plain words. One that outlasts `seconds` is killed, and has the code -9."""
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "start_new_session": True}
    child = kit.spawn("fleet", "apply", hosts.INVENTORY, "--timeout", "1m", *words, **pipes)
    try:
        out, err = child.communicate(timeout=seconds)
    except subprocess.TimeoutExpired:
        os.killpg(child.pid, signal.SIGKILL)
        out, err = child.communicate()
    print(f"$ fleet apply {' '.join(map(str, words))} -> {child.returncode}\n{out}{err}", file=sys.stderr, flush=True)
    return kit.Result(child.returncode, out, err)


def error(result: kit.Result) -> str:
    """Its error, on one line."""
    return " ".join(result.err[max(result.err.rfind("error: ", 0, result.err.find("error: ") + 7), 0) :].split())[:300]


def give_address(host: hosts.Host, address: str) -> None:
    """The running machine gets another address, and loses its own, as by DHCP or by its provider."""
    former = host.address
    host.sh(f"ip address add {address}/24 dev lan && ip route add 10.0.0.0/17 dev lan src {address}")
    host.address = address
    host.sh(f"ip address delete {former}/16 dev lan")


def by_the_old_guide(old: str, fleet: list[hosts.Host]) -> None:
    """A healthy network of the last release under systemd, with its inventory and invite. Commands then run `old`."""
    unit = (Path(__file__).parents[3] / "deploy/swarmpost@.service").read_bytes()
    init = f"swarmpost node init --dir {NODES}/{{}} --role {{}} --address {{}}:{{}} --host {{}} --site {{}}"

    def set_up(host: hosts.Host) -> str:
        host.sh(
            "useradd --system swarmpost && install -m 755 /dev/stdin /usr/local/bin/swarmpost", Path(old).read_bytes()
        )
        host.sh("cat >/etc/systemd/system/swarmpost@.service", unit)
        roles = ["storage" if host.duty == "storage" else "relay"] * (host.duty != "directory")
        roles += ["directory"] * ("directory" in host.more + host.duty)
        nodes = zip("ab", roles, (9000, 9010), strict=False)
        return host.sh(
            " && ".join(init.format(name, role, host.address, port, host.name, host.site) for name, role, port in nodes)
        )

    kit.PROGRAM = old
    kit.run("network", "init", "-", "--expect-nodes", 6, stdin="".join(kit.each(set_up, fleet))).must()
    start = f"""cd {NODES} && tee $(ls | sed 's,$,/network.toml,') && chown -R swarmpost: . &&
        systemctl enable --now $(ls | sed s/^/swarmpost@/)"""
    kit.each(lambda host: host.sh(start, (kit.NET / "network.toml").read_bytes()), fleet)
    healthy()
    duties = {node["host"]: node["duty"] for node in hosts.listed() if node["duty"]}
    for host in fleet:
        host.duty = duties.get(host.name, host.duty)
    hosts.write(fleet)
    hosts.invite()
