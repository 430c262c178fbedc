# N2721: a new colleague's mail went to a group of that name

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** Somebody made a group under a candidate's name. Once she was hired, a member wrote to her by name, and the group read it.

**Cause.** A group's name was checked against the staff only when it was given.

**Fix.** A name that a colleague shares with a group which somebody else named sends nothing. `NAME (group)` means the group, and the ID means the person. Renumbering the group was rejected: posts for it would then go to her.

**Cost.** A script that posts to such a group by name gets exit 2 until it is changed.

**Test.** `regressions/groups/group_takes_a_later_colleagues_mail`.
