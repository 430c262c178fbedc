# N2109: a long text that goes with a large file is empty on the sender's other device

Status: open

**Found by** the tester of the core (a model).

**How it shows.** A text of 12 kB, sent with a large file, shows as empty there.

**Cause.** Probably the text lies in the parts, which a copy of a large file leaves out.

**A fix to try.** Copy the text by itself, as `delete --file` keeps it.

**Test.** None yet.
