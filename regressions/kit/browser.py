"""The chat page in Chromium."""

import json
import os
import re
import shutil
import subprocess
import time
from typing import Any

from local_network import ROOT, Worker, need, spawn


def page_link(worker: Worker) -> str:
    ui = spawn("--home", worker.home, "ui", stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    assert ui.stdout
    found: list[str] = re.findall(r"http://\S+", ui.stdout.readline())
    need(found, "`ui` printed no link")
    return found[0]


class Browser:
    """A headless Chromium, driven over its debugging pipe. It can look up no name, and ends with the pipe."""

    def __init__(self, *overrides: str) -> None:
        program = os.environ.get("CHROMIUM") or shutil.which("chromium") or ""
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
            ["bash", "-c", shell, "-", program, *options, *overrides],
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
                return dict(answer.get("result", {}))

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
