"""The chat page: through its HTTP interface (Page), and in Chromium (Browser, Tab)."""

import json
import os
import subprocess
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

from local_network import ROOT, Worker, spawn


def photo(name: str, size: str = "4000x3000") -> Path:
    """A phone's picture: 12 megapixels, under 5 MB."""
    source = f"nullsrc=s={size},geq=random(1)*60+X/30:128+Y/50:128"
    subprocess.run(
        ["ffmpeg", "-v", "error", "-f", "lavfi", "-i", source, "-frames:v", "1", "-q:v", "3", ROOT / name], check=True
    )
    return ROOT / name


class Page:
    def __init__(self, worker: Worker, *words: object, env: dict[str, str] | None = None) -> None:
        self.child = spawn(
            "--home",
            worker.home,
            "--json",
            "ui",
            *words,
            env=env,
            stdout=subprocess.PIPE,
            stderr=open(os.environ.get("PAGE_LOG", os.devnull), "a"),
        )
        self.link = json.loads(self.child.stdout.readline())["url"]

    def ask(
        self, path: str, body: bytes | None = None, kind: str = "application/json", method: str | None = None
    ) -> tuple[int, Any]:
        request = urllib.request.Request(f"{self.link}api/{path}", body, {"Content-Type": kind}, method=method)
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
                return answer.status, json.load(answer)
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()

    def state(self) -> dict[str, Any]:
        return self.ask("state")[1]

    def call(self, name: str, **fields: Any) -> tuple[int, Any]:
        return self.ask("call", json.dumps({"name": name, "with": fields}).encode())

    def thread(self, key: str) -> Any:
        stretch = {"at": None, "before": 9, "from": 0, "text_bytes": 999}
        return self.call("Thread", conversation=list(bytes.fromhex(key)), **stretch)[1]

    def post(self, key: str, text: str, file: Path | None = None, *flags: str) -> tuple[int, Any]:
        fields = {"text": text.encode(), **dict.fromkeys(flags, b"")}
        if file:
            fields |= {"file": file.read_bytes(), "file_name": file.name.encode()}
        edge = os.urandom(12).hex()
        parts = (
            f'--{edge}\r\nContent-Disposition: form-data; name="{name}"\r\n\r\n'.encode() + data + b"\r\n"
            for name, data in fields.items()
        )
        return self.ask(
            f"conversations/{key}",
            b"".join(parts) + f"--{edge}--\r\n".encode(),
            f"multipart/form-data; boundary={edge}",
        )


def befriend(worker: Worker, name: str, other: Worker) -> str:
    """Returns the conversation's key."""
    worker("contact", "add", name, other.address).must()
    return next(one["key"] for one in worker("contact", "list").must().lines("contact") if one["name"] == name)
