# N1845: an import was "in force" for a team that it could not change

Status: fixed

**Found by** the tester of staff (a model). The registrar had stepped down as a team's admin. An import took John out of it and exited with 0, and he read on.

**Cause.** A change to a team counted as done once it had been queued, or refused.

**Fix.** The registrar notes whom it expects in and out of each team, and holds that against the record once no change is under way. What the record lacks is a failure, whatever the reason, and names the person and the team.
It is shown as held, so it fails the command and no later `sync`. It is tried again at each import, and when the registrar is an admin again. Teams that somebody else may have changed are fetched first.

The same mistake was in private groups: a device that became an admin after hearing of a revocation put nobody out. It now reads those members' locks, and removes them.

**Cost.** One more request for each team that has another admin, or for every team if the registrar has several devices, with each change to the staff. While such a team's swarm is down, the change is not called in force.
A registrar that is out of a team cannot see its members, so it reports each change there as failed, even one that the team's admin has made.

**Tests.** `in_force::a_change_to_a_team_in_other_hands_…` and `somebody_who_becomes_an_admin_…`, which fail without the fix, and `groups/import_done_but_team_unchanged`.
