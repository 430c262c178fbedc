# N2943: a restored registrar enrolled in another organisation

Status: fixed

**Found by** a reader of the code (a model), and then shown on real processes. Before its first sync it ran `rejoin` with that organisation's personal invite, and was a registrar no more.

**Cause.** As in [N2730](N2730-restored-registrar-enrols-as-a-worker.md), whose fix covered only the registrar's own invites.

**Fix.** A device enrols only once it has read its list of groups. `rejoin` reads it first, through the new invite's relays. The first version stopped waiting before the spare list was read, and so refused a restored worker who had no groups.

**Cost.** A few round trips. If that fails, `rejoin` has still replaced the shared part of the invite. The web app only says to sync first.

**Test.** `groups/restored_registrar_joins_another_organisation`, which was wrong without the fix.
