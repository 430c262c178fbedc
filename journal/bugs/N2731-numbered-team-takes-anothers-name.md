# N2731: a numbered team took the posts of the team that really had that name

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** Beside a contact "Clinic", the team "Clinic" was called "Clinic-2". The worker later joined the real "Clinic-2", and their post went to the first team.

**Cause.** A number makes a name that a group can really have.

**Fix.** As for [N2721](N2721-group-takes-a-later-colleagues-mail.md), the name sends nothing, and the refusal says how to write each meaning. A stranger's group contests nothing.

**Cost.** A post to a numbered group reads the list of the worker's groups.

**Test.** `regressions/groups/numbered_team_takes_another_teams_name`.
