# N1900: Python puts an invite and recipients on the command line

Status: partly fixed

**Found by** a review of the promises (a model).

**How it shows.** Other users of the machine can read them there. Also, a home on Windows takes its folder's access list.

**Cause.** Only texts and lists of people go by a pipe.

**Fix.** Python passes every word after the command's name in the environment, which only the same user can read. Each has a variable of its own, since JSON cannot hold every path.

**Cost.** `program=` must name 0.6.0 or later.

**Left.** The access list on Windows. It was not tried: no Windows is at hand, and a wrong list would lock workers out of their own mail. So it has no test either. The default home is inside the user's profile, which is private.

**Test.** `test_no_invite_or_name_is_on_a_command_line` in `python/tests`.
