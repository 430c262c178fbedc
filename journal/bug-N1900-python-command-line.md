# N1900: Python puts an invite and recipients on the command line

Status: open

**Found by** a review of the promises (a model).

**How it shows.** Other users of the machine can read them there. Also, a home on Windows takes its folder's access list.

**Cause.** Only texts and lists of people go by a pipe.

**A fix to try.** Pass all arguments through the environment or a pipe.

**Test.** None yet.
