# N3400: a long text that went again alone was hidden, if its head had survived and a part had not

Status: fixed

**Found by** a tester (a model), on real processes. A fix of [N3201](N3201-long-text-is-shown-twice.md) caused it.

**How it showed.** One part of a message with a long text and a file was damaged in every copy, and `accept-loss` blanked it. The sender, who had deleted the file, stored the text alone. No reader got it.

**Cause.** That fix took a head in the present history for proof that the swarm has its parts. Their download failed only after the lone text had been passed over.

**Fix.** It was undone.

**Cost.** N3201 is open again.

**Test.** `regressions/known/damaged_part_hides_a_long_text`, which the tester saw fail twice.
