# A wait for the outbox ended on a refusal that no longer held

Status: fixed

**Found by** a developer working on links (a model), when a change to a follower's dials moved the schedule of a test of groups. It has been seen only in the simulator.

**How it showed.** A post waited behind a former admin's fork. A sync refused it again, then read the record that overruled the fork, and ended with the post still called refused. Nothing was lost: the post went a moment later if the device stayed online.

**Cause.** A refusal counts as settled until somebody asks for another try. The group's way had opened, and nothing asked.

**Fix.** The sender remembers which groups' posts it has refused as held, and asks for another try once one is no longer held.

**Cost.** Other refused mail gets that one try too.

**Test.** `trust::members_refuse_a_former_admins_fork_…` in the simulator's tests of groups failed without the fix, at its own seed.
