# N33: `init --passphrase` ignored the passphrase file

Status: fixed

**Found by** the tester of field conditions (a model).

**How it showed.** A script set homes up in a `while read` loop, with `SWARMPOST_PASSPHRASE_FILE` set. Each key was locked with the next line of the list, with exit 0, and the file did not open it.

**Cause.** The file was read only to unlock a key. A new passphrase always came from standard input.

**Fix.** `init` and `restore` take the file when it is named, since that is what every later command will try. `passphrase` still reads the new one from standard input: there the file holds the old one. It costs nothing.

**Test.** `a_new_home_is_locked_with_the_passphrase_file_and_not_with_a_scripts_input` failed before the fix. `regressions/field/passphrase_file_ignored_by_init` is right.
