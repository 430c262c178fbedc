"""A withdrawn message shows neither words nor file, for good (CW2), though a program queues it again under its label, as
docs/reference/library.md advises (A2). It was withdrawn before it left. Control: the command line repeats it."""

import os
import sys

from linked_kit import history, settle
from local_network import CONTROL, ROOT, Worker, need, up, verdict

sys.path.append(os.path.join(os.path.dirname(__file__), "..", "..", "library"))
from programs import Integrator, example  # noqa: E402

integrator = example("integrator")
up()
sender, reader = Worker(), Worker()
file = ROOT / "stock.csv"
file.write_text("the wrong figures\n")


def queue_report() -> str:
    if CONTROL:
        return f"exit {sender('send', reader.address, '', '--file', file, '--id', 'stock', '--timeout', 0).code}"
    program = Integrator(integrator, sender, online="offline")
    answer = program.ask("labelled_file", reader.address, "stock", file, "compressed")
    program.close()
    return answer


queue_report()
need(sender("withdraw", "--to", reader.address, "--id", "stock").must().lines("cancelled"), "it was not cancelled")
again = queue_report()
settle(sender, reader)
files = [line["file"]["name"] for line in history(reader, sender.address) if line["file"]]
verdict(not files, f"the repeat gave {again!r}, and the reader has the files {files}")
