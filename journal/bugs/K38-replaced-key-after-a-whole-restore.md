# A wholly restored network answers a replaced operator's key

Status: fixed as far as it can be

**Known** from the documents' caveats. In the simulator, every node is restored from before `network replace-key`, and the old key is answered again.

**Cause.** Nothing that was restored knows of the replacement.

**Why no fix is possible inside the network.** The nodes are then, byte for byte, those that rightly answered the old key on the day of the backup. Whatever made them refuse it now would have made them refuse it then.
Their clocks differ, but no more than after a long power cut, when the old key must still work. A second key to confirm each cold start would be in the same case once it was replaced.
Only something outside the backups can tell them. One node that was not restored does, and so does any command from the operator's folder, which [merges its facts](../decisions/directory/operator-facts.md) and so hands the network to the new key again. Until then a thief with the old key can act first.
Workers who had seen the replacement refuse a history that the old key begins.

**Test**, expected to fail: `seized::open_k38_a_replaced_key_…` in the simulator.

**In 0.7.0.** A restore from files now [serves nothing until the operator has spoken](../decisions/directory/a-copy-is-no-witness.md). So the operator cannot forget the command that puts the key back. Whoever has the replaced key can still speak first, since nothing in the backup names the later one.
