"""`may_revise` says "whether you can correct or withdraw the message" (docs/reference/scripting.md), and a worker can withdraw
their own post (CW1, CW2). A poster announces something, loses the right to post, and syncs. Control: they keep the right."""

from linked_kit import history, settle
from local_network import CONTROL, Worker, need, up, verdict

up()
admin, poster = Worker(), Worker()
poster("contact", "add", "admin", admin.address).must()
admin("group", "create", "news", poster.address, "--announce", "--wait").must()
admin("group", "poster", "add", "news", poster.address, "--wait").must()
settle(poster)
need(poster.send("news", "the bridge is open"), "the post was not saved")
CONTROL or admin("group", "poster", "remove", "news", poster.address, "--wait").must()
settle(poster)
line = history(poster, "news")[0]
done = poster("withdraw", line["row"], "--wait")
verdict(
    line["may_revise"] == (done.code == 0),
    f"may_revise is {line['may_revise']}, and `withdraw` exited {done.code} {done.err.strip()}",
)
