"""Amina has once signed a phone out. She posts to a group, where Bob reads it. Bob moves to a new device by a backup. When he later
hears of her sign-outs, her true post must keep her name there, as it does on his old device (V9).

--control: the new device is restored from the phrase alone.
"""

from linked_kit import backup, from_backup, history, linked, settle
from local_network import CONTROL, Worker, group, need, up, verdict

up()
admin, amina, bob = Worker(), Worker(), Worker()
linked(amina)
amina("sign-out").must()
settle(amina)
group("clinic", admin, [amina, bob])
need(amina.send("clinic", "true") and "true" in bob.fetch(), "the post did not come")
new = bob.restored() if CONTROL else from_backup(bob, backup(bob))
settle(new)
amina("contact", "add", "Bob", bob.address).must()
new("contact", "add", "Amina", amina.address).must()
need(amina.send("Bob", "direct"), "a message was not saved")
settle(amina, bob, new)
amina("sign-out").must()
settle(amina, admin, bob, new)
doubts = [[one["doubt"] for one in history(device, "clinic") if one["text"] == "true"] for device in (bob, new)]
verdict(doubts == [[None]] * 2, f"its doubt on the old and the new device is {doubts}")
