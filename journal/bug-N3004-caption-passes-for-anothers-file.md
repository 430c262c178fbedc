# N3004: a file is called saved when the swarm has only its caption

Status: open

**Found by** the tester of the core (a model), on real processes.

**How it showed.** One device saved a file under an `--id`, and deleted the file. After a loss its caption went alone. Another device then ran the same `send`, and was told that it was saved. The reader got no file.

**Cause.** The lone caption's item ID keeps the file's label and content bytes, so `is_same_message` accepts it. The only guard, `went_as_text_alone`, is on the first device.

**Fix.** None has been tried.

**Test.** `regressions/known/caption_passes_for_anothers_file`, which is expected to fail.
