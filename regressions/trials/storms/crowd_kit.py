"""A lab run that makes a crowd, with real `swarmpost` clients beside it, and ways to starve its nodes from outside.

$SWARMPOST_LAB names the lab, which is otherwise looked for beside $SWARMPOST. A check that calls `own_network` needs root, `ip` and `tc`.
"""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import threading
import time
import tomllib
import urllib.request
from pathlib import Path

UPLINKS_MAX = 12
# What the lab derives from the seed 1. It protects nothing outside a test.
OPERATOR_KEY = "409d43b12a9cac319852f84ce8399e0cc6e020ecb53b61cbc1d19139b764d896"


def own_network() -> None:
    """Starts the check again in a network namespace of its own. Call it before anything else."""
    if not os.environ.get("HAS_OWN_NETWORK"):
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "HAS_OWN_NETWORK": "1"})
    _batch("ip", ["link set lo up mtu 1500", *(f"link add up{number} up type ifb" for number in range(UPLINKS_MAX))])


def _batch(tool: str, commands: list[str]) -> None:
    subprocess.run([tool, "-batch", "-"], input="\n".join(commands) + "\n", text=True, check=True)


class Lab:
    """Times are seconds from the start of the scenario's measured time."""

    def __init__(self, scenario: str) -> None:
        import local_network as kit

        self.kit, self.out = kit, kit.MEMORY / "run"
        (kit.ROOT / "scenario.toml").write_text(scenario)
        program = os.environ.get("SWARMPOST_LAB") or str(Path(kit.PROGRAM).with_name("swarmpost-lab"))
        words = [program, "run", kit.ROOT / "scenario.toml", "--out", self.out, "--seed", "1", "--metrics", "21000"]
        self.process = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        kit._children.append(self.process)
        self.said: list[str] = []
        self._serves, self._measures = threading.Event(), threading.Event()
        threading.Thread(target=self._listen, daemon=True).start()
        kit.need(self._serves.wait(90), f"the lab's network does not serve: {self.said[-1:]}")
        kit.NET.mkdir()
        shutil.copy(self.out / "network.toml", kit.NET)
        (kit.NET / "operator.key").touch(0o600)
        (kit.NET / "operator.key").write_text(f"swarmpost-secret-key-1:{OPERATOR_KEY}\n")
        (kit.NET / "invite").write_text(kit.run("network", "invite").must().out)
        self.settings = {it.parent.name: tomllib.loads(it.read_text()) for it in self.out.glob("nodes/*/node.toml")}
        listed = {it["address"]: it for it in kit.run("node", "list", "--json").must().lines("node")}
        self.listed = {name: listed[it["address"]] for name, it in self.settings.items()}

    def _listen(self) -> None:
        for line in self.process.stdout:
            self.said.append(line.rstrip())
            if "the network serves" in line:
                self._serves.set()
            if times := re.match(r"\s*([\d.]+) s  measuring from ([\d.]+) s", line):
                self.history_zero = float(times[2])
                self._zero = time.monotonic() - float(times[1]) + self.history_zero
                self._measures.set()

    def now(self) -> float:
        self.kit.need(self._measures.wait(120), f"the lab did not begin: {self.said[-1:]}")
        return time.monotonic() - self._zero

    def wait_until(self, moment: float) -> None:
        time.sleep(max(0, moment - self.now()))

    def nodes(self, kind: str) -> list[str]:
        """`read`, `send`, `middle` or `storage`."""
        return sorted(name for name, it in self.listed.items() if (it.get("duty") or it["role"]) == kind)

    def pid(self, name: str) -> int:
        children = " ".join(it.read_text() for it in Path(f"/proc/{self.process.pid}/task").glob("*/children"))

        def is_it(pid):
            return Path(f"/proc/{pid}/cmdline").read_text().endswith(f"/{name}\0")

        return int(next(filter(is_it, children.split())))

    def is_running(self, name: str) -> bool:
        with contextlib.suppress(StopIteration):
            return bool(self.pid(name))
        return False

    def metrics(self, name: str) -> dict[str, float]:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for _ in range(5):
            with contextlib.suppress(OSError):
                text = opener.open(f"http://{self.settings[name]['metrics']}/metrics", timeout=4).read().decode()
                return {it[1]: float(it[2]) for it in re.finditer(r"^swarmpost_(\w+)\{.*\} ([\d.]+)$", text, re.M)}
        self.kit.need(False, f"{name} serves no metrics")

    def total(self, names: list[str], metric: str) -> int:
        return int(sum(it.get(metric, 0) for it in self.kit.each(self.metrics, names)))

    def slow_down(self, names: list[str], runs: float, stands: float, until: float) -> None:
        """Lets these nodes run for `runs` seconds after each `stands`."""
        code = (
            "import os, signal, sys, time\n"
            "runs, stands, seconds = map(float, sys.argv[1:4])\n"
            "nodes, end = [os.pidfd_open(int(pid)) for pid in sys.argv[4:]], time.monotonic() + seconds\n"
            "while time.monotonic() < end:\n"
            "    for what, gap in (signal.SIGSTOP, stands), (signal.SIGCONT, runs):\n"
            "        for node in nodes:\n"
            "            try: signal.pidfd_send_signal(node, what)\n"
            "            except OSError: pass\n"
            "        time.sleep(gap)\n"
        )
        numbers = [runs, stands, until - self.now(), *map(self.pid, names)]
        self.kit._children.append(subprocess.Popen([sys.executable, "-c", code, *map(str, numbers)]))

    def limit_uplinks(self, names: list[str], mbit: float, queue_ms: int = 100) -> None:
        """Gives each node an uplink of its own, with a plain queue. It needs `own_network`."""
        pids, known = {name: self.pid(name) for name in names}, set()

        def port(address):
            return address.rsplit(":", 1)[1]

        rule = "filter add dev lo parent ffff: protocol ip prio 1 u32 {} action mirred egress redirect dev up{}".format
        bucket = f"tbf rate {mbit}mbit burst {max(3100, int(mbit * 1250))} limit {int(mbit * 125 * queue_ms)}"
        commands = ["qdisc add dev lo ingress"]
        for number, name in enumerate(names):
            commands.append(f"qdisc add dev up{number} root {bucket}")
            commands.append(rule(f"match ip sport {port(self.settings[name]['address'])} 0xffff", number))

        def rules_for_new_dials() -> list[str]:
            rules = []
            for line in subprocess.run(["ss", "-Htnp"], capture_output=True, text=True).stdout.splitlines():
                ports = tuple(map(port, line.split()[3:5]))
                for number, name in enumerate(names):
                    own = [port(self.settings[name][key]) for key in ("address", "metrics")]
                    if f"pid={pids[name]}," in line and ports[0] not in own and ports not in known:
                        known.add(ports)
                        rules.append(rule("match ip sport {} 0xffff match ip dport {} 0xffff".format(*ports), number))
            return rules

        def keep_up() -> None:
            while self._is_limited:
                if (rules := rules_for_new_dials()) and self._is_limited:
                    with contextlib.suppress(subprocess.CalledProcessError):
                        _batch("tc", rules)
                time.sleep(1)

        self._is_limited = True
        _batch("tc", commands + rules_for_new_dials())
        threading.Thread(target=keep_up, daemon=True).start()

    def uplink_bytes(self) -> list[int]:
        said = subprocess.run(["tc", "-s", "qdisc", "show"], capture_output=True, text=True).stdout
        return list(map(int, re.findall(r"tbf.*\n Sent (\d+) bytes", said)))

    def lift_limits(self) -> None:
        self._is_limited = False
        _batch("tc", ["qdisc del dev lo ingress"])

    def report(self, seconds: float) -> dict | None:
        """Waits for the lab's end."""
        with contextlib.suppress(subprocess.TimeoutExpired, OSError):
            self.process.wait(seconds)
            return json.loads((self.out / "report.json").read_text())
        return None

    def history(self) -> list[dict]:
        """All whole lines so far."""
        return list(map(json.loads, (self.out / "history.jsonl").read_text().split("\n")[:-1]))

    def verdict(self, held: bool, figure: str) -> None:
        self.process.kill()
        self.process.wait()
        shutil.rmtree(Path(next(iter(self.settings.values()))["runtime"]).parent, ignore_errors=True)
        self.kit.verdict(held, figure)


class Follower:
    """A real `fetch --follow`, and when it printed each text."""

    def __init__(self, lab: Lab, tcp_only: bool = False) -> None:
        self.worker, self.printed, self.lines = lab.kit.Worker(), {}, []
        if tcp_only:
            self.worker("tcp-only", "on").must()
        words = "--home", self.worker.home, "--json", "fetch", "--follow"
        process = lab.kit.spawn(*words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

        def listen() -> None:
            for line in process.stdout:
                self.lines.append(line.rstrip())
                with contextlib.suppress(ValueError, KeyError):
                    self.printed.setdefault(json.loads(line)["text"], time.monotonic())

        threading.Thread(target=listen, daemon=True).start()
