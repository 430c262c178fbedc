"""When a home has lost its key files, following the advice that it gives never puts its queued mail out of reach without a word.

Promises: W28, W26, W4. Control: the worker ignores the advice, and runs `restore` at once.
"""

from local_network import CONTROL, NET, Worker, run, up, verdict

up()
worker, reader = Worker(), Worker()
phrase = run("--home", worker.home, "phrase").must().out
worker("send", reader.address, "queued offline", "--timeout", 0).must()
for name in "key", "key.copy":
    (worker.home / name).unlink()
advice = worker("doctor")
is_told = "restore" in advice.out + advice.err
made = None if CONTROL or is_told else worker("init", "--invite", NET / "invite")
restored = worker("restore", "--invite", NET / "invite", stdin=phrase)
worker("sync")
arrived = reader.fetch()
verdict(
    arrived == ["queued offline"],
    f"`doctor` {'named' if is_told else 'did not name'} `restore`; `init` exited with {made and made.code}, "
    f"`restore` with {restored.code}; {len(arrived)} of 1 queued messages arrived",
)
