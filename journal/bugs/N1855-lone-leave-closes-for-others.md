# A lone admin's lost leave closed the group for a newcomer

Status: fixed

**Found by** the groups' story 7,710,231, and shown on real processes by the tester of groups (a model). The only member left, every node was restored, and their other device added somebody. The first device then closed the group.

**Cause.** A lone leave is recorded as a close, and a merge took every lost close for consent to close.

**Fix.** A lost close of a group of one is merged as a leave. That still closes a group which has nobody else. **Cost:** a lone admin who did say `--close` must say so again if somebody has been added since.

**Test.** `groups/lone_leave_closes_group_for_others`.

Story 7,711,827 was the checker's fault. It asked a device whether the group was for announcements, and one from an early backup said no. The story now keeps that fact itself.
