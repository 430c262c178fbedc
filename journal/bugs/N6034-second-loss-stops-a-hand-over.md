# N6034: after a second loss, a returning node left out the only copy of a message

Status: fixed

**Found by** the tester of losses (a model), on real processes.

**How it showed.** A swarm was lost but for one member that was off. One sender's message came back and expired, and the swarm was lost again. The member returned, marked every log as handed over, and another sender's unread message never arrived.

**Cause.** The second loss destroys the list of what had come back. [N4124](N4124-late-node-hands-nothing-over.md) then had the leader pass over all of the first loss's mail, since any of it might have expired.

**Fix.** The leader takes it. It also takes the end of a log however late, once a loss is known.

**Cost.** After two losses, mail that had come back and expired may be stored once more. A device that has it hides it.

**Test.** `last_copies::a_second_loss_keeps_out_no_mail_…`, which failed without the fix. The second half of `custody::a_second_loss_revives_no_mail_…` pinned the old rule, and did not notice that an unexpired text of the same log was lost. It now asks for that text.
