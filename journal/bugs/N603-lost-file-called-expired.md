# N603: a file that a restore took was said to have expired or been dropped

Status: fixed

**Found by** the tester of the core (a model).

**How it showed.** `save` met a restored swarm before the mailbox was read again. It said that the file had expired or been dropped by another device, and `history` kept that reason.

**Cause.** A swarm answers alike for every part that it lacks. The words for that answer named two of its three causes.

**Fix.** They now say only what is known: "its swarm no longer has it". A cause is still named where a page has given one. The next `fetch` tells of the loss, as before.

**Cost.** A file that did expire just before `save` gets the same plain words.

**Tests.** `no_cause_is_named_for_a_part_that_the_swarm_only_lacks`, and `regressions/known/lost_file_called_expired`.
