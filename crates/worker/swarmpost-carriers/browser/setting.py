"""A real network in a namespace of its own, and browsers that reach it over links of their own."""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

sys.dont_write_bytecode = True
sys.path += [str(Path(__file__).parents[4] / "regressions" / folder) for folder in ("links", "kit")]
from own_wire import Wire, ip, is_udp  # noqa: E402
from link_tools import network  # noqa: E402
from local_network import NET, Node, need, run, within  # noqa: E402

__all__ = ["PUBLIC", "Device", "Wire", "block_udp", "nft", "port", "public_network"]

# Firefox opens no WebRTC connection to a loopback address, so the guards have this one too.
PUBLIC = "198.19.0.1"


def nft(rules: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def public_network() -> dict[str, list[Node]]:
    """Starts a network, and returns its nodes by duty or role."""
    nodes: dict[str, list[Node]] = network()
    guards = nodes["read"] + nodes["send"]
    ip(f"address add {PUBLIC}/32 dev lo")
    # NAT would be simpler, but Linux may then spoil the checksums of packets that are sent in a batch.
    for relay in guards + nodes["middle"]:
        relay.stop()
        settings, number = relay.folder / "node.toml", port(relay)
        added = f'public_address = "{PUBLIC}:{number}"\nlisten = "0.0.0.0:{number}"\n'
        settings.write_text(added + settings.read_text())
        run("config", "check", "--dir", relay.folder).must()
        relay.start()
    run("network", "admit", "--shared-address", *(guard.folder / "card" for guard in guards)).must()
    first = (NET / "invite").read_text().strip()
    need(within(20, lambda: invite() != first), "the invite never had the public addresses")
    run("network", "status", "--wait", "60s").must()
    (NET / "invite").write_text(invite())
    return nodes


def invite() -> str:
    return str(run("network", "invite", "--json").must().lines("invite")[0]["invite"])


def port(node: Node) -> int:
    return int(node.card["address"].rpartition(":")[2])


def block_udp(wire: Wire) -> Wire:
    wire.drops = lambda way, packet: is_udp(packet)
    return wire


class Device:
    """A browser with the rig's page. Calling it calls the page. It ends with this process."""

    def __init__(self, wire: Wire, browser: str = "chromium", under: tuple[str, ...] = ()) -> None:
        with wire.inside():
            ip("link set lo up")
            words = ["node", str(Path(__file__).with_name("device.js")), browser, *under]
            self.process = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self._answer()
        self.address: str = self("join", (NET / "invite").read_text())

    def __call__(self, *call: object) -> Any:
        print(json.dumps(call), file=self.process.stdin, flush=True)
        return self._answer()

    def _answer(self) -> Any:
        assert self.process.stdout
        answer = json.loads(self.process.stdout.readline())
        assert "error" not in answer, answer["error"]
        return answer.get("value")

    def __enter__(self) -> "Device":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.terminate()
        self.process.wait()
