# K49: a batch that thousands of mailboxes refuse stalls

Status: open

`regressions/library/refused_crowd_blocks_outbox` sends to 4,200 full mailboxes. It took about 20 s on 0.4.0, 0e095983 and 7ba567b5, at load averages of 40 to 149.
On cfed2da3 and c6480209, at 8 to 12, it failed 7 times of 7: after 90 s, 182 to 743 sends were still unknown. All stayed in the outbox.

**The cause is not traced.** Either a commit between those made it, or it shows only on an idle machine. Running 0.4.0 on one would tell which.

The script called that a failed set-up. It now calls it wrong, with the same limit, and is listed as open. Until this is fixed, CI therefore does not notice the script's own bug either.
