# N1900: Python puts an invite and recipients on the command line

Status: partly fixed

**Found by** a review of the promises (a model).

**How it shows.** Other users of the machine can read them there. Also, a home on Windows takes its folder's access list.

**Cause.** Only texts and lists of people go by a pipe.

**Fix.** Python passes every word after the command's name in the environment, which only the same user can read. Each has a variable of its own, since JSON cannot hold every path.

**Cost.** `program=` must name 0.6.0 or later.

**On Windows,** a home that is made in a new or empty folder now gets an access list of its own: its user, the system and the administrators, with nothing inherited. It is set through Microsoft's `windows-sys`.
That function was run once, by itself, in Wine 8. Wine then gave the folder the mode 770, where a plain one got 755, and a file in it could still be written and read. CI only compiles it, and no real Windows has run it.

**Left.** A home from before, or one in a folder that holds other files, keeps its folder's list. Changing that could shut others out of their own files. No test shows it, since CI has no Windows.

**Test.** `test_no_invite_or_name_is_on_a_command_line` in `python/tests`.
