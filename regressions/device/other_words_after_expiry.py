"""Other words that a second device saves under an `--id`, once the first have expired, are shown. Promises: B1, B2.
Control: the second device uses another ID."""

from local_network import CONTROL, Worker, need, run, up, verdict, within

up()
run("network", "set", "--retention", "15s", "--yes").must()
sender, reader = Worker(), Worker()
spare = sender.restored()
sender("send", reader.address, "first", "--id", "report", "--wait").must()
need(reader.fetch() == ["first"], "the first text never came")
need(within(90, lambda: not reader.restored().fetch()), "the first text never expired")
spare("send", reader.address, "second", "--id", "other" if CONTROL else "report", "--wait").must()
verdict(reader.fetch() == ["first", "second"], f"both were called saved, and the reader has {reader.shown}")
