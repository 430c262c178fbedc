"""The requests of the chat page, for checks that need no browser. Put regressions/kit and regressions/known on PYTHONPATH."""

import signal
import subprocess

from local_network import ROOT, Worker, need
from rig import Page


def tool(*words: object) -> str:
    done = subprocess.run(list(map(str, words)), cwd=ROOT, capture_output=True, text=True)
    need(done.returncode == 0, f"{words[0]}: {done.stderr[-200:]}")
    return done.stdout


def picture(name: str, size: str = "64x48", *tags: str):
    tool(
        "ffmpeg",
        "-v",
        "error",
        "-f",
        "lavfi",
        "-i",
        f"testsrc2=s={size},noise=alls=20",
        "-frames:v",
        1,
        "-bitexact",
        name,
    )
    if tags:
        tool("exiftool", "-q", "-overwrite_original", *tags, name)
    return ROOT / name


def post(page: Page, key: str, text: str, file=None, photo: bool = False, may_be_refused: bool = False) -> None:
    fields = {"text": text.encode()}
    if file:
        fields |= {"file_name": file.name.encode(), "file": file.read_bytes()} | ({"photo": b""} if photo else {})
        fields["text"] = fields.pop("text")  # 0.3.0 takes the last unknown field for the text.
    edge = b"--0edge0f0the0form0"
    form = b"".join(
        b'%s\r\nContent-Disposition: form-data; name="%s"; filename="%s"\r\n\r\n%s\r\n'
        % (edge, name.encode(), file.name.encode() if name == "file" else b"blob", value)
        for name, value in fields.items()
    )
    kind = {"Content-Type": f"multipart/form-data; boundary={edge[2:].decode()}"}
    is_taken = page.ask(f"conversations/{key}", form + edge + b"--\r\n", kind) is not None
    need(is_taken or may_be_refused, "the page refused a message")


def end(page: Page, how: signal.Signals = signal.SIGINT) -> None:
    page.process.send_signal(how)
    page.process.wait()


def key_of(worker: Worker) -> str:
    return worker("contact", "list").must().lines("contact")[0]["key"]
