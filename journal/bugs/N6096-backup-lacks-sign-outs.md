# N6096: on a slow link a backup without the sign-outs was called whole

Status: fixed

**Found by** the tester of the operator's tools (a model).

**How it showed.** With 160 staff and 96 kbit/s, `fleet backup` said "whole" with none of the sign-outs. Two runs of `network status` had saved none, and had said nothing.

**Cause.** The merge with the directory had five seconds, its failure was dropped, and an answer held up to 1 MiB. The backup was then compared only with the operator's folder. The folder's note of what it had seen also outlived a damaged file, so such a file was never fetched again.

**Fix.** Deposits come in pages of 64 KiB, which may cut a shard, and the time limit is for each page. The backup runs the merge to its end, and fails if it cannot fetch or keep anything. The status gives its verdict after five seconds as before, and then finishes the merge. The note holds the digest of the folder's own file too.
The backup also reads each `node.toml`. A note of the folder that cannot be read or written is told once for each command. A failure to get the map now stops `resume`, which used to take it for "no restore".

**Cost.** The request and its answer changed, within this release's level. A first status takes as long as the sign-outs need, after its verdict. Each status reads the folder's deposits.

**What was guessed wrong.** A limit on the caller's progress seemed enough. But a node ends any call after 60 s, and 1 MiB takes 87 s on that link.

**Test.** `operator::sign_outs`, and on real hosts `trials/operator/backup_lacks_sign_outs_and_says_whole` and `backup_is_read_as_a_restore_would`.
