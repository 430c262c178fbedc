# N6028: `accept-loss` left out the sign-outs that the operator's folder had

Status: fixed

**Found by** the tester of losses (a model).

**How it showed.** A fire took the disks of the directory and of a swarm. After both losses were accepted, a phone that had been signed out fetched new mail.

**Cause.** Only `new-history`, `resume` and `start-over` gave the folder's deposits back. The empty directory said that it had none, and the shard believed it.

**Fix.** The one function that asks to accept a shard's loss first gives that shard's deposits to most signers, and fails if it cannot. `accept-loss directory` gives them all back, since another folder may accept the swarm's loss.

**Cost.** The command uploads those shards' deposits to each signer, about 425 bytes for each worker, before mail flows again.

**Test.** `operator::sign_outs::accepting_a_loss_puts_the_folders_sign_outs_back`, and `trials/losses/accept_loss_leaves_out_the_folders_sign_outs`.
