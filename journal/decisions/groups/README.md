# Groups

- [A group's one state](groups.md)
- [Changing the key of a group of 20,000](group-keys.md)
- [Joining two lines of a group's records](group-merge.md)
- [Records: where a shard keeps them](records.md)
- [Mirrors: a record that outlives its swarm](mirrors.md)
- [One state for a worker's devices](account-state.md)
- [Enrolling an organisation](enrolment.md)
- [Signing devices out, and revoking a mailbox](signing-out.md)
- [Linking devices, keeping them in step, and backups](several-devices.md)
- [Locks in a half-upgraded swarm, and mail that comes before the book](locks-and-upgrades.md)
- [Disappearing messages, and wiping](disappearing.md)
- [Blocks that a worker's devices share](shared-blocks.md)
- [A change that waited assumes nothing](intents.md)
- [The poster shuts people out](who-is-out.md)
- [A post checks its group's record](news-before-a-post.md)
- [A book that is written back](a-book-that-is-written-back.md)
- [A cheap waking for staff](cheap-waking.md)
- [A log of the book's changes](book-log.md)
- [Posting is not administering](posters.md)
- [Checking a post's author](authors.md)
- [What a stranger, or a former admin, can make a device do](strangers.md)
- [Decisions on wrong clocks](wrong-clocks.md)
