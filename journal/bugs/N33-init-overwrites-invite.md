# N33: `init` overwrote a file named `invite`

Status: fixed

**Found by** the tester of field conditions (a model).

**How it showed.** `--home stick init --invite stick/invite` exited 0, and replaced the invite with the home's encrypted spare. The next worker could not use it.

**Cause.** The spare has that name, and was written without a look at what was there.

**Fix.** A new home is refused, with exit 2, if that file exists and no interrupted `init` left it. Renaming the spare would have needed a migration of every home.

**Test.** `a_new_home_replaces_no_file_called_invite` failed before the fix. `regressions/field/init_overwrites_invite` is right.
