# N3026: a new team took a name that the registrar used for another group

Status: fixed

**Found by** the tester of clients (a model), on real processes. When a team's first member enrolled, the registrar's next post to a colleague's group of that name went to the team.

**Cause.** Making a team counted as typing its name, so the other group stepped aside.

**Fix.** The team gets a number on that device, unless the other group is a request or the registrar is out of it. The plain name is then [refused](N2941-group-takes-a-later-teams-mail.md).

**Cost.** That refusal.

**Test.** `groups/new_team_takes_a_used_name`, the tester's script, which was wrong without the fix.
