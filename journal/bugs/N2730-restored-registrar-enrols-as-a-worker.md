# N2730: a restored registrar took a personal invite, and became that worker

Status: fixed

**Found by** the tester of clients (a model).

**How it showed.** Before its first sync, a restored registrar ran `rejoin` with one of its own personal invites. It was enrolled under that worker's name, and could no longer revoke or import.

**Cause.** Enrolling asked whether the device had the registrar's role, which a restored one learns only from its list of groups.

**Fix.** An invite names its registrar, so a device refuses one that names itself, with no need of the network. A registrar also turns down a request from its own address, which an earlier release may still send.

Another organisation's invite is [N2943](N2943-restored-registrar-joins-another-organisation.md).

**Cost.** None.

**Test.** `regressions/groups/restored_registrar_enrols_as_a_worker`. The registrar's own refusal has none.
