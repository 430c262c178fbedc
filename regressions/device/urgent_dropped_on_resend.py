"""`--urgent` on a repeat of a queued `--id` takes effect, or is refused. Promise: W8. Control: the first is urgent too."""

from local_network import CONTROL, Worker, need, up, verdict

up()
sender, reader = Worker(), Worker()
words = "send", reader.address, "The bridge is out", "--id", "bridge"
sender(*words, "--timeout", 0, *["--urgent"] * CONTROL).must()
again = sender(*words, "--urgent", "--wait")
need(again.code in (0, 2), f"the repeat exited with {again.code}")
sender("sync").must()
marks = [line["urgent"] for line in reader("fetch").must().lines("message")]
need(len(marks) == 1, "the message did not arrive")
verdict(again.code == 2 or marks[0], f"the repeat exited with {again.code}, and arrived with urgent={marks[0]}")
