# The loss of the only swarm undid a sign-out

Status: fixed

**Found by** the tester of the nodes' core (a model), on real processes of 0.5.0.

**How it showed.** After `accept-loss`, the signed-out device fetched new mail.

**Cause.** The lock's only mirror was in the same swarm. Reading also showed that a mailbox's first record counted as mirrored at once, so a first sign-out was called done with no copy.

| option | outcome |
|---|---|
| Close every mailbox until its owner proves the phrase | On paper. Only the address's key names the phrase's key, and a thief has that |
| Senders name the lock that they know | On paper. A stranger knows none, and a thief can be first |
| Locks in the roster | On paper. A guard would see a known address's lock change just after one link's request |
| Directory nodes keep sealed copies | Chosen. It also covers a swarm that burns with its mirrors |

**Fix.** [Deposits](../../docs/protocol/deposits.md). They are sealed to the address, so the directory still holds no list of mailboxes. It keeps a set for each shard, so it needs no order between two copies.

**Cost.** A new frame between nodes, and a file's rewrite on each directory node for each change of a lock. That was not measured under load.
With one swarm, a sign-out is in force but not done while most of the directory is down. A directory node that knows an address can see when its lock changes.
A flood of locks can fill a shard's 2 MiB, and later locks then have only mirrors.

**Tests.** `the_loss_of_every_swarm_undoes_no_sign_out_…` and `with_one_swarm_a_first_sign_out_is_not_done_…`.

**On the way,** the new traffic shifted `a_thiefs_timer_that_comes_before_the_news_of_it_is_undone`, which then failed. An honest timer that came while its setter's dates were being checked was never taken. It now is, once they are cleared.
