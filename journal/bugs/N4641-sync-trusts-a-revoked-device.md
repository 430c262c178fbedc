# N4641: a sync trusted a revoked device for longer than in 0.6.0

Status: fixed, and never released

**Found** by checking a cost that [the cheap waking](../decisions/groups/cheap-waking.md#the-book-comes-one-round-trip-later) had accepted. A registrar wrote a revocation to the book, and lost its link before `all-staff` had changed.
A colleague's `sync` then showed the revoked device's new mail under its owner's name, until the registrar came back. 0.6.0 read the book at every `sync`.

**Fix.** Every `fetch`, `sync` and return of the web app reads the book again. Two ways were built, and counted in `staff::waking`.

| onions for a `sync` | nothing has changed | somebody has joined | and somebody is revoked |
|---|---|---|---|
| the book is read only if the list has changed | 8 | 9 | 11 |
| beside the mail, and again if the list has changed, as in 0.6.0 | 9 | 10 | 14 |
| **once, when the list has answered** | 9 | 9 | 11 |

The second row's early answer is sealed under a key that the device lacks, so it asks for the list and the book again. A large organisation's mornings are all in the last two columns.

**Cost.** When nothing has changed, the book's answer comes one round trip after the mail, as it does after a change. `fetch` holds its lines until then. The page stores and shows mail as soon as before.

**Test.** `waking::a_sync_distrusts_a_revoked_device_though_…`. Without the fix the line had no doubt.
