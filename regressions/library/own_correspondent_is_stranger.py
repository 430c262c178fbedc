"""Somebody whom the program wrote to first is no stranger, so their files are fetched within the 4,000 MB. Promises: F9, A3, U8.

The program asks for reports with `Client::send`, as docs/reference/library.md does, and gets 160 MB of them. Control: it asks with `Tx::post`.
"""

from local_network import CONTROL, Worker, need, up, verdict
from programs import Integrator, example

FILES, BYTES = 8, 20_000_000
program = example("integrator")
up()
office, clinic = Worker(), Worker()
collector, reporter = Integrator(program, office), Integrator(program, clinic)
collector("post" if CONTROL else "text", clinic.address, "reports?")
need(collector.ends("flush", 20), "the question was not saved")
listed = collector("conversations")
taken = []
for number in range(FILES):
    need(
        reporter("wait", reporter("file", office.address, BYTES, number, "plain"), 60) == "Saved",
        "a report was not saved",
    )
    need(collector.ends("fetch", 60), "a fetch did not end")
    taken += filter(None, collector("take").split("|"))
verdict(
    len(taken) == FILES,
    f"new_messages gave {len(taken)} of {FILES} reports, and {collector.counts()['held']} are held; "
    f"conversations after the question: {listed}; after the answers: {collector('conversations')}",
)
