"""A correction leaves its message's file (CW1), also for a program that follows the rule in docs/reference/scripting.md:
"pass over each message that is `superseded`, and let one that `revises` another replace what you stored" (CW7).
The sender corrects the caption before the program reads. Control: the program reads in between."""

import os
from pathlib import Path

from local_network import CONTROL, ROOT, Worker, need, up, verdict

up()
sender, office = Worker(), Worker()
office("contact", "add", "Amina", sender.address).must()
token, texts, files = "start", {}, {}


def read() -> None:
    global token
    for line in office("fetch", "--after", token).must().lines("message"):
        token, name = line["token"], (line["revises"] or line)["id"]
        if not line["superseded"]:
            texts[name] = line["text"]
            files.update({name: Path(line["path"]).name} if line["path"] else {})


file = ROOT / "survey.csv"
file.write_text(os.urandom(20_000).hex())
row = (
    sender("send", office.address, "Well 4", "--file", file, "--id", "report", "--wait").must().lines("sent")[0]["row"]
)
if CONTROL:
    read()
sender("correct", row, "Well 5", "--wait").must()
read()
need(texts == {"report": "Well 5"}, f"the program has {texts}")
verdict(bool(files), f"the program has the texts {texts} and the files {files}")
