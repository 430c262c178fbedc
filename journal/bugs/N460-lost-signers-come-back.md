# Signers that had been declared lost were not waited for after they came back

Status: fixed

**Found by** reading [the fix that let a swarm outlive them](N210-swarm-dies-with-the-directory.md), and shown in the simulator.

**How it showed.** Two of three directory nodes were declared lost to the third, and then returned. From then on one signer's word confirmed a map, though the other two could sign a newer one.

**Cause.** The third forgot the declaration only with a new map. A storage node kept each signer's last list of the lost for good, and applied it to newer answers.

**Fix.** A directory node forgets it when the other connects again. A list counts only for the time at which it was asked for.

**Test.** `signers_that_were_declared_lost_and_have_come_back_are_waited_for_again`, in the simulator's schedules.
