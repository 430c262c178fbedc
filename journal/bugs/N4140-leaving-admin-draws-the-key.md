# N4140: an admin who left drew the next key

Status: fixed

**Found by** reading the code for K40. An admin leaves by a record of their own, whose key members used until another admin connected.

**Fix.** That record counts as a leave note. See [The poster shuts people out](../decisions/groups/who-is-out.md).

**Test.** The case `LeftAsAdmin` in `who_is_out`.
