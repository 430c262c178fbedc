"""An organisation on the kit's network."""

import shutil
import tempfile
from pathlib import Path

from local_network import ROOT, Result, Worker
from owner import crash

HEADINGS = "id,name,office,teams\n"


class Device(Worker):
    """A home that has yet to be filled."""

    def __init__(self, address: str = "") -> None:
        self.home, self.shown, self.address = Path(tempfile.mkdtemp(dir=ROOT)) / "home", [], address


def copy_of(worker: Worker) -> Worker:
    copy = Device(worker.address)
    crash(worker.home)
    shutil.copytree(worker.home, copy.home, ignore=shutil.ignore_patterns("*.socket"))
    return copy


def load(registrar: Worker, rows: str, *more: str) -> Result:
    sheet = registrar.home.parent / "staff.csv"
    sheet.write_text(HEADINGS + rows)
    return registrar("staff", "import", sheet, "--invites", registrar.home.parent / "invites", *more)


def join(registrar: Worker, row: str) -> Worker:
    worker = Device()
    made = worker("init", "--invite", registrar.home.parent / "invites" / row).must()
    worker.address = made.lines("address")[0]["address"]
    return worker


def sync(*workers: Worker) -> None:
    for worker in workers:
        worker("sync", "--timeout", 30).must()


def office(rows: str) -> list[Worker]:
    """The registrar, and then each row's worker."""
    registrar = Worker()
    load(registrar, rows).must()
    staff = [join(registrar, row.split(",")[0]) for row in rows.splitlines()]
    sync(registrar, *staff)
    return [registrar, *staff]
