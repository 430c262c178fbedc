# An overrule undid a sound admin's addition, and nobody was asked

Status: partly fixed

**Found by** the tester of groups (a model). A restore lost an admin's leave. Another added somebody, with `--wait` 0, and a third's plain `sync` removed them.

**Cause.** The lost records had changed the admin key, so the fork was overruled, with every seat that it gave.

**Fix.** What was taken back from an admin in good standing is now a held change for each admin who knew the lost key. Their `sync` fails until they answer, and
`group confirm` makes it again.

**Left, and why it cannot be fixed.** The person is out until then. A step's author is their own word, under a key that the former admin has too, so keeping the seat
would let that one seat anybody.

**Test.** `vouching::an_admin_who_overrules_a_sound_admins_addition_is_asked_to_make_it_again` in the simulator's tests of groups, seen to fail without the fix. On real processes:
`groups/overrule_removes_sound_addition`, which now gives that answer.
