# An overrule undid a sound admin's addition, and nobody was asked

Status: fixed

**Found by** the tester of groups (a model). A restore lost an admin's leave. Another added somebody, with `--wait` 0, and a third's plain `sync` removed them.

**Cause.** The lost records had changed the admin key, so the fork was overruled, with every seat that it gave.

**Fix.** What was taken back from an admin in good standing is now a held change for each admin who knew the lost key. Their `sync` fails until they answer, and
`group confirm` makes it again.

**The rest.** The person was still out until then, since a step's author was their own word. That was thought impossible to mend. Between a loss and the mark, admins now sign
each step as themselves, and an overrule keeps what one in good standing signed. **Cost:** 80 bytes for each such record. A change by 0.3.0 is unsigned, and is asked about.

**Test.** `vouching::an_admin_who_overrules_a_fork_keeps_what_a_sound_admin_has_added` in the simulator's tests of groups. On real processes: `groups/overrule_removes_sound_addition`.
