"""An alert that was withdrawn before it left stays withdrawn when its feed runs again. Control: it had left."""

from linked_kit import history, settle
from local_network import CONTROL, Worker, need, up, verdict

up()
feed, reader = Worker(), Worker()
alert = "send", reader.address, "NORTH", "--id", "alert", "--revise"
feed(*alert, *(["--wait"] if CONTROL else ["--timeout", "0"])).must()
feed("withdraw", "--to", reader.address, "--id", "alert").must()
feed(*alert)
need(feed.send(reader.address, "last", 60), "no mail is saved")
settle(feed, reader)
standing = [line["text"] for line in history(reader, feed.address) if line["text"]]
need("last" in standing, "no mail came")
verdict(standing == ["last"], f"these words stand for the reader: {standing}")
