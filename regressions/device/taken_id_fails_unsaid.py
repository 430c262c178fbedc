"""A queued message that fails, because another device has used its `--id`, is reported by some command.
Here `fetch` or a later `send` tries it, and then `sync` runs. Promises: W15, W18, C11. Control: `sync` tries it first."""

from local_network import CONTROL, Worker, need, up, verdict

up()
sender, reader = Worker(), Worker()
unsaid = []
for label, words in [("a", ["fetch"]), ("b", ["send", reader.address, "later", "--wait"])]:
    spare = sender.restored()
    sender("send", reader.address, "first", "--id", label, "--wait").must()
    spare("send", reader.address, "second", "--id", label, "--timeout", 0).must()
    results = [spare(*command) for command in [["sync"]] * CONTROL + [words, ["sync"], ["outbox"]]]
    need("second" not in reader.fetch(), "the second text was stored")
    if not any(result.code or "that ID" in result.out + result.err or "the ID" in result.err for result in results):
        unsaid.append(words[0])
verdict(not unsaid, f"the message failed, and {unsaid} then `sync` and `outbox` exited 0 and said nothing of it")
