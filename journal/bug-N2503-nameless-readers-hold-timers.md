# N2503: readers from version 8 of the store held timed mail for 14 days

Status: fixed

**Found by** the tester of the groups' fixes (a model).

**How it showed.** After the upgrade, mail that a program had taken and come back for did not disappear.

**Cause.** N2422's fix gave that reader a name and a new place, and left its nameless one.

**Fix.** A new reader takes over the nearest nameless place before its own.

**Cost.** None.

**Tests.** `a_reader_that_had_no_name_is_not_waited_for_beside_itself`.
