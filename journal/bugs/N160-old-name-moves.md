# A group's old name went to a contact's new group

Status: fixed

**Found by** the tester of clients (a model). After a group was renamed, a contact made another with its old name, and the worker's next `send` by
that name went there.

**Cause.** Former names were kept from strangers' groups only.

**Fix.** They are kept from every group that the worker does not name themselves. Such a group gets a number.

**Test.** `names::a_groups_old_name_goes_to_no_other_group_even_a_contacts`, which was written with the fix. The script
`groups/old_group_name_leads_elsewhere` fails without it.
