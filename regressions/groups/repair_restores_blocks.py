"""A block holds after `repair` has lost the row that it was in. Promise: W26. Control: a page of an index is zeroed."""

from damage import repair, spoil
from local_network import CONTROL, Worker, need, up, verdict

up()
worker, pest = Worker(), Worker()
worker("contact", "block", pest.address).must()
spoil(worker, "messages_by_id" if CONTROL else "conversations")
said = repair(worker)
need(pest.send(worker.address, "unwanted"), "it was not saved")
shown = worker.fetch()
verdict(not shown, f"it shows {shown}; repair: {said}")
