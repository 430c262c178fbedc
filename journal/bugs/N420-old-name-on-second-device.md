# N420: on a second device, a group's old name led to another's group

Status: fixed

**Found by** the tester of groups (a model).

**How it showed.** A worker posted to `clinic` from a laptop. It was renamed, and a vendor made a `clinic`. The phone, which had been away, gave the vendor's
group that name, and a message went there.

**Cause.** The phone named the group before it had read the list, and looked for names to take back by another hash than former names are listed under.
Names that a group had on only one device were not listed at all.

**Fix.** The list keeps every name that a group has had on any device. After each reading of it, a group loses a name that the worker did not choose and
that the list has for another. That costs 65 bytes on the list for each such name.

**Left.** Between a group's arrival and the next reading of the list, which each `fetch` and `sync` makes, a device knows only its own names.

**Test.** `names::a_name_that_a_group_had_on_one_device_goes_to_no_other_group_on_the_second` in the simulator's tests of groups. On real processes:
`groups/old_name_leads_elsewhere_on_second_device`.
