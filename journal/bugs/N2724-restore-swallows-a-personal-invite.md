# N2724: after a restore by a personal link, that link did nothing

Status: fixed

**Found by** the tester of clients (a model).

**How it showed.** The web app said Connected, never asked to enrol, and offered nothing when the link was opened again. `restore --invite` was as silent.

**Cause.** A restore kept the personal invite without using it, and the app offers only an invite that it does not have.

**Fix.** A restore keeps only the network's part, so the app offers the link's invite. The command says how to enrol. Enrolling unasked would give away the name of a colleague who had only lent their invite.

**Cost.** A worker who is enrolled already is asked too.

**Test.** `a_restore_by_a_personal_invite_leaves_it_unused_and_says_how_to_enrol`.
