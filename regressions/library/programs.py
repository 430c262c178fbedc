"""Talks to `integrator`, a program on the library that `cargo build --example integrator` makes."""

import os
import subprocess
from pathlib import Path

import local_network
from local_network import PROGRAM, Worker, need


def example(name: str) -> Path:
    """The example of that name, which cargo has put beside the command."""
    program = Path(PROGRAM).parent / "examples" / name
    need(program.exists(), f"run `cargo build -p swarmpost-client --example {name}`")
    return program


def start(program: Path, *words: object, env: dict[str, str] | None = None, **streams) -> subprocess.Popen[str]:
    """A child that the kit ends with the check."""
    child = subprocess.Popen([program, *map(str, words)], text=True, env={**os.environ, **(env or {})}, **streams)
    local_network._children.append(child)
    return child


class Integrator:
    def __init__(self, program: Path, worker: Worker, receive="manual", online="online", env=None) -> None:
        self.process = start(
            program, worker.home, receive, online, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )

    def ask(self, *words: object) -> str:
        print(*words, file=self.process.stdin, flush=True)
        answer = self.process.stdout.readline()
        need(answer, f"the program ended at `{words[0]}`")
        return answer.strip()

    def __call__(self, *words: object) -> str:
        answer = self.ask(*words)
        need(not answer.startswith("error:"), f"`{words[0]}` gave {answer}")
        return answer

    def ends(self, call: str, seconds: float) -> bool:
        """Whether `flush`, `fetch` or `sync` returned in time."""
        return self(call, seconds).startswith("done")

    def counts(self) -> dict[str, int]:
        return {name: int(count) for name, count in (pair.split("=") for pair in self("counts").split())}

    def close(self) -> None:
        self.process.stdin.close()
        self.process.wait()
