"""The chat page: through its HTTP interface (Page), and in Chromium (Browser, Tab)."""

import json
import os
import shutil
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

from local_network import ROOT, Worker, need, spawn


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

    def act(self, action: str, **fields: Any) -> tuple[int, Any]:
        return self.ask("actions", json.dumps({"action": action, **fields}).encode())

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


class Browser:
    """A headless Chromium, driven over its debugging pipe. It can look up no name, and ends with the pipe."""

    def __init__(self) -> None:
        program = os.environ.get("CHROMIUM") or shutil.which("chromium")
        need(program, "no chromium")
        (their_in, self.out), (our_in, their_out) = os.pipe(), os.pipe()
        options = [
            "--headless",
            "--no-sandbox",
            "--disable-gpu",
            "--no-zygote",
            "--remote-debugging-pipe",
            f"--user-data-dir={ROOT}/browser",
            "--disable-background-networking",
            "--no-proxy-server",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        ]
        shell = f'exec "$@" 3<&{their_in} 4>&{their_out}'
        self.process = subprocess.Popen(
            ["bash", "-c", shell, "-", program, *options],
            pass_fds=(their_in, their_out),
            env={**os.environ, "HOME": str(ROOT), "TMPDIR": str(ROOT)},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        os.close(their_in)
        os.close(their_out)
        self.source, self.buffer, self.number = our_in, b"", 0

    def call(self, method: str, session: str = "", **params: Any) -> dict[str, Any]:
        self.number += 1
        request = {"id": self.number, "method": method, "params": params, **({"sessionId": session} if session else {})}
        os.write(self.out, json.dumps(request).encode() + b"\0")
        while True:
            while b"\0" not in self.buffer:
                more = os.read(self.source, 1 << 16)
                need(more, "the browser ended")
                self.buffer += more
            one, self.buffer = self.buffer.split(b"\0", 1)
            if (answer := json.loads(one)).get("id") == self.number:
                return answer.get("result", {})

    def close(self) -> None:
        self.call("Browser.close")
        self.process.wait()


class Tab:
    def __init__(self, browser: Browser, link: str) -> None:
        self.browser = browser
        self.target = browser.call("Target.createTarget", url=link)["targetId"]
        self.session = browser.call("Target.attachToTarget", targetId=self.target, flatten=True)["sessionId"]

    def call(self, method: str, **params: Any) -> dict[str, Any]:
        return self.browser.call(method, self.session, **params)

    def value(self, expression: str) -> Any:
        return self.call("Runtime.evaluate", expression=expression, returnByValue=True).get("result", {}).get("value")

    def words(self) -> str:
        return self.value("document.body?.innerText") or ""

    def shows(self, text: str, seconds: float) -> bool:
        deadline = time.monotonic() + seconds
        while text not in self.words():
            if time.monotonic() > deadline:
                return False
            time.sleep(0.1)
        return True

    def write(self, text: str) -> None:
        self.value("document.querySelector('textarea#text').focus()")
        self.call("Input.insertText", text=text)

    def enter(self) -> None:
        self.value("document.querySelector('textarea#text').focus()")
        for kind in "keyDown", "keyUp":
            self.call("Input.dispatchKeyEvent", type=kind, key="Enter", code="Enter", windowsVirtualKeyCode=13)

    def attach(self, path: object) -> None:
        box = self.call("Runtime.evaluate", expression="document.querySelector('input[type=file]')")["result"][
            "objectId"
        ]
        self.call("DOM.setFileInputFiles", files=[str(path)], objectId=box)
