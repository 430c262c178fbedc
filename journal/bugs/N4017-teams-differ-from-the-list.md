# N4017: the staff list showed a team that the person had left, and closing a team broke it

Status: fixed

**Found by** a tester (a model), on the page.

**Cause.** The registrar changed a team only for rows that had changed. A team's mailbox follows from its name, so a closed one could never be made again.

**Fix.** The list marks a team whose group lacks the person. Each import reads its teams' records, and puts back whoever is missing. The registrar cannot close a team. An import opens one that 0.6.0 closed, since the registrar's leaf still has the admin secret. It first puts everybody out, as any of them may have been revoked since.

**Cost.** An import makes one request for each team, and is not in force while a team's swarm is down. A registrar that was restored after closing a team has no record of it, and cannot open it.

**Tests.** `posters::the_list_shows_who_has_left_…` and `posters::a_team_that_an_earlier_release_closed_…`.
