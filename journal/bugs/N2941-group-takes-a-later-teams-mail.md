# N2941: a team's mail went to a colleague's older group of that name

Status: fixed

**Found by** a tester (a model), who saw it once. It then repeated on real processes: a post to "Protection" reached somebody who was not in that team.

**Cause.** The later group gets a number, though the organisation tells its staff the plain name.

**Fix.** As for [N2721](N2721-group-takes-a-later-colleagues-mail.md), the plain name sends nothing, and the refusal says how to mean each. A name that the worker chose themselves stays theirs.

**Cost.** A script that posts to the older group by name gets exit 2 until it is changed.

**Test.** `groups/group_takes_a_later_teams_mail`, which was wrong without the fix.
