# N2803: a restored directory forgot that retiring nodes had the last copy

Status: fixed

**Found by** the tester of the nodes' fixes (a model), on real processes. Repeating `retire` then barred them.

**Cause.** The restore forgot the retirement, and [N2740](N2740-new-leader-ends-a-hand-over.md)'s fix dropped the notes of all nodes that were not retiring.

**Fix.** A lost node's note stays until it returns, leaves, or has its retirement cancelled. The retirement itself must still be repeated.

**Test.** `a_loss_keeps_the_members_…` in `swarmpost-directory`.
