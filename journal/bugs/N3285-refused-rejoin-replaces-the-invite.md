# N3285: a refused `rejoin` replaced the invite

Status: fixed

**Found by** a reader of the fixes to enrolment (a model), in the code. A developer (a model) showed it on real processes.

**How it showed.** A registrar was restored, and before its first sync gave a worker's invite to `rejoin`. That exited with 2, which promises that nothing changed, but the home now had that invite's relays and pass. It was not enrolled, and the invite had been seen to work.

**Cause.** The device needs the network to learn its role, and its old invite may no longer reach that. So the new one is stored first.

**Fix.** A refusal puts the old invite back. If the swarm does not answer, the code is 5 and the new one stays.

**Cost.** If the old invite no longer works, the registrar must rejoin with the shared one.

**Test.** `a_refused_rejoin_leaves_the_invite_as_it_was`, seen to fail.
