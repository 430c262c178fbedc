# A file was called saved, and hidden by its own text

Status: fixed

**Found by** a tester (a model), who was asked to break the fix for N2100. That fix caused it.

**How it showed.** After its text had gone again alone, the same `send --file --id` exited with 0, and the reader got no file.

**Cause.** The swarm and the reader took it for a repeat of that text.

**Fix.** The device refuses that ID from then on.

**Cost.** The file needs a new ID. Another device of the sender does not know that, and would still call it saved.

**Test.** `regressions/known/resent_file_hidden_by_its_lone_text`.
