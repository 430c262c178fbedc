"""An urgent text is stored after an earlier one of 27 kB to the same person. Promise: W8. Control: the earlier one is short."""

from device_kit import noise
from local_network import CONTROL, Worker, need, up, verdict

up()
sender, reader, first = Worker(), Worker(), f"report {noise(100 if CONTROL else 27_000)}"
sender("send", reader.address, first, "--timeout", 0).must()
sender("send", reader.address, "correction", "--urgent", "--wait").must()
sender("sync").must()
rows = {line["text"]: line["row"] for line in reader("fetch").must().lines("message")}
need(rows.keys() == {first, "correction"}, f"{len(rows)} messages arrived")
verdict(
    rows[first] < rows["correction"], f"the earlier text has row {rows[first]}, and the urgent one {rows['correction']}"
)
