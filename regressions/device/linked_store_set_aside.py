"""After the repair of a linked mail.db, `delete` names the old file, which still holds the text. N1250. Control: it is no link."""

from pathlib import Path

from local_network import CONTROL, Worker, need, up, verdict

up()
worker, friend = Worker(), Worker()
worker("send", friend.address, "secret", "--wait").must()
store, old = worker.home / "mail.db", worker.home / "damaged-1-mail.db"
if not CONTROL:
    old = store.rename(worker.home.parent / "elsewhere.db")
    store.symlink_to(old)
with open(store, "r+b") as file:
    file.write(b"\xff" * 16)
need(worker("repair").must().lines("repair")[0]["rebuilt"], "the store was not rebuilt")
row = worker("history", friend.address).must().lines("message")[0]["row"]
staying = worker("delete", row).must().lines("deleted")[0]["staying"]
named = [path for path in map(Path, staying) if not path.is_symlink()]
verdict(any(path.samefile(old) for path in named), f"`delete` names {staying}")
