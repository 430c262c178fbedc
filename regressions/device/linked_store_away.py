"""mail.db is a link to a card (N804 allows that). The card is out for a moment, and the worker does as the error says.
With the card back, the queued mail goes. Promises: W4, W29. Control: `repair` is not run."""

from local_network import CONTROL, Worker, up, verdict

up()
worker, friend = Worker(), Worker()
store, card = worker.home / "mail.db", worker.home.parent / "card"
card.mkdir()
store.symlink_to(store.rename(card / "mail.db"))
worker("send", friend.address, "queued", "--timeout", 0).must()
out = card.rename(card.with_name("out"))
print(worker("status").err)
if not CONTROL:
    print(worker("repair").out)
out.rename(card)
synced = worker("sync")
verdict(
    friend.fetch() == ["queued"],
    f"with the card back sync exits {synced.code}, the link is {'kept' if store.is_symlink() else 'gone'}, and the friend has {friend.shown}",
)
