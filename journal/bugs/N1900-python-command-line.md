# N1900: Python puts an invite and recipients on the command line

Status: fixed

**Found by** a review of the promises (a model).

**How it shows.** Other users of the machine can read them there. Also, a home on Windows takes its folder's access list.

**Cause.** Only texts and lists of people go by a pipe.

**Fix.** Python passes every word after the command's name in the environment, which only the same user can read. Each has a variable of its own, since JSON cannot hold every path.

**Cost.** `program=` must name 0.6.0 or later.

**On Windows,** a home that is made in a new or empty folder now gets an access list of its own: its user, the system and the administrators, with nothing inherited. It is set through Microsoft's `windows-sys`.

That left older homes, and those in a folder with other files, whose list cannot be changed without shutting others out of their own. So whenever a store opens, each of the home's files now gets that list, by its name. The folder gets it only if it holds nothing else. A new key's file gets it before the key is written.
Nothing is changed unless the key belongs to the user who runs the program, since a service or an administrator would otherwise shut its owner out. That costs one call for each file, downloads too.

**Tests.** `test_no_invite_or_name_is_on_a_command_line` in `python/tests`, and `only_the_homes_files_are_closed_to_others_…`.
`dist/check_access.py` runs the Windows program in Wine, which shows a list as a mode. Before the fix the key and the store were open to others in both kinds of home, and after it in neither. That was Debian's Wine 8, with a three-line `bcryptprimitives.dll` for the one call that it lacks.
CI has no Wine, so it only compiles those calls. No real Windows has run them, and nothing has run them as a second user.
