"""An invitation that a full mailbox refused is listed as refused. Promises: U9, W18. Control: the mailbox has room."""

from local_network import CONTROL, Worker, need, run, up, verdict, within

up()
admin, member = Worker(), Worker()
if not CONTROL:
    run("network", "set", "--mailbox-bytes", 20_000).must()
    for size in 4000, 0:
        is_full = within(
            120,
            lambda: (
                Worker()("send", member.address, "x" * size or "x", "--no-compress", "--wait", "--timeout", 5).code == 3
            ),
        )
        need(is_full, "the mailbox did not fill")
admin("group", "create", "team", member.address, "--wait", "--timeout", 20)
owed = [line["text"] for line in admin("outbox").must().lines("owed") if line["kind"] == "invitations"]
need(CONTROL or owed, "the invitation was not refused")
verdict(all("full" in text or "refused" in text for text in owed), f"`outbox`, like the page, says {owed}")
