# N3227: a registrar's other device enrolled it in another organisation

Status: fixed

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A coordinator first imported staff on one device. On another, which had not synced since, `rejoin` took a partner's personal invite. The partner could then revoke the registrar.

**Cause.** [N2943](N2943-restored-registrar-joins-another-organisation.md)'s fix waited for the list only on a device that had never read it.

**Fix.** On a home with no organisation, `rejoin` with a personal invite always reads the list first.

**Cost.** A few round trips. While the list's swarm is down, that command exits with 5 and does not enrol.

**What is left.** The web app and the library go by the list as they last read it. No fix was tried for them. `open_n3227_…` shows that through the function that both call, and is expected to fail. Nor can any device know of an import whose link was cut before the list was written.

**Test.** `regressions/groups/registrars_other_device_enrols_it_elsewhere`, which was wrong without the fix.

## In 0.7.0
A registrar's lock names its own organisation, and a lock keeps its first. So the swarm turns the enrolment down, and the other device learns from the lock that it is a registrar. A first import reads the lock, in case the enrolment came first.
**Cost.** A registrar now has a lock, so its `drop` takes the phrase. One that had forgotten its phrase before its first import or the upgrade is not protected until a device with the phrase syncs.
**Test.** `devices::no_request_enrols_…` had expected a device with no link to refuse, which no device can know to do. It now checks that the partner cannot revoke the address.
