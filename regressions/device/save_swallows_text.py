"""A message's text is printed once by `fetch` (or by `save` in its stead), also if its file was fetched with `save`.
Promise: W10. Control: low-data mode is switched off to get the file, in place of `save`."""

import os

from device_kit import noise, objects
from local_network import CONTROL, ROOT, Worker, need, up, verdict

up()
sender, reader = Worker(), Worker()
reader("low-data", "on").must()
(ROOT / "survey.bin").write_bytes(os.urandom(30_000))
printed: list[str] = []


def do(*words: object) -> None:
    printed.extend(line.get("text") or "" for line in objects(reader(*words).must().out))


def get_files() -> None:
    waiting = reader("history", "--waiting").must().lines("message")
    need(len(waiting) == 1, "the file does not wait")
    if CONTROL:
        do("low-data", "off"), do("sync"), do("low-data", "on")
    else:
        do("save", waiting[0]["row"])
    do("fetch")


# The field guide's own steps: sync, history --waiting, save, fetch.
short = "the pump at the north well is fixed"
sender("send", reader.address, short, "--file", ROOT / "survey.bin", "--wait").must()
do("sync")
get_files()
# A report with an attachment. Its text travels with the file, so the `preview` line cannot have it.
long = "report " + noise(9000)
sender("send", reader.address, "-", "--file", ROOT / "survey.bin", "--wait", stdin=long).must()
do("fetch")
get_files()
missing = [name for name, text in (("the caption", short), ("the 9 kB report", long)) if text not in printed]
verdict(not missing, f"texts that neither `fetch` nor `save` ever printed: {len(missing)} of 2 {missing}")
