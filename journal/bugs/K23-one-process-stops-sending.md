# K23 and N165: a process that was suspended, or had no link, stopped all sending

Status: partly fixed

[One owner](../decisions/device/one-owner.md) replaced the first fixes below. A frozen program still holds its home while it is inside a write, and on Windows.

**Found by** its caveat in the documents. N165 was found by the tester of the worker's commands (a model).

**How it showed.** With a follower under SIGSTOP, or behind a proxy that had gone, `send --urgent --wait` exited 4 on a sound network.

**Cause.** Only the holder of `transfers.lock` sends, and it kept the lock for as long as it lived.

**Fix.** A process with something to transfer asks the holder, through the length of the file, and a holder with a link answers. Without an answer the asker renames a locked file of its own into place.
The former holder sees that at its next step, and gives up its jobs but not its links. It takes the lock by force again only once it has a link, so two that have none do not take turns.
A heartbeat was not used, since it would wake an idle device. Attempts that are open at a takeover become unknown, as after a crash, so two senders at once cannot make `refused` false.

**Cost.** 2.5 s before a takeover, or 10 s with a message in flight.

**Ctrl-Z.** A command now puts it off until it has no transaction open and no turn to print, and then stops itself. A line that does not fit its pipe can delay that for 5 s. The test is `ctrl_z_waits_until_a_command_holds_up_no_other`.
The first version listened for the signals in a task. It hung after `fg`: one of the runtime's threads waited for the client, and the other was not the one that polled. It has a thread of its own now.

**SIGSTOP** cannot be put off, and nothing can take SQLite's lock from a process. So a command that finds another stopped with that lock, or with the turn to print, wakes it and asks it to stop again as at Ctrl-Z.
That costs a wait of 1 s, or up to 16 for a follower, and the stopped command runs for a moment. The test is `a_command_that_sigstop_catches_with_a_lock_is_woken_to_give_it_up`.

**What is left.** It needs Linux, and both must be commands. Another program that is stopped inside a write, or one that a debugger or a cgroup has frozen, still keeps others from writing.

**What one owner took away.** In 0.4.0 a frozen program held a home only if it was inside a write. In 0.5.0 a frozen `Client` held it at any time.
Inside a write that cannot be helped, short of killing the program, since nothing else takes SQLite's lock from it (`open_k23_…`).
Outside one, a caller now waits 8 s, takes SQLite's lock, and removes `owner.lock`. Each write checks for that once it has the lock. The woken program takes the home back with a new engine, new links and none of its former callers.
The lock file says whether its owner makes that check, so a program of 0.5.0 is left alone. It costs one `stat` for each call and write. The test is `regressions/library/frozen_program_holds_its_home`. Its first version froze the program just after mail had come, and on a busy machine caught it inside a write in 2 runs of 6. That stays as `program_frozen_at_any_moment`, which may fail.
Taking the lock alone is not safe. The woken engine would settle attempts that the next owner had made again, and could call saved mail refused.

**Tests.** `mail_leaves_past_a_suspended_follower_which_then_carries_on`, `mail_leaves_past_a_follower_that_has_no_link`, those in `transfer_lock.rs`, and `regressions/known/k23_frozen_process_stops_sending` and `device/linkless_process_blocks_sending`.
`a_finished_fetch_succeeds_though_the_outbox_is_stuck` had used this bug to keep its outbox stuck. Its holder now answers.

**A race to succeed the owner.** When an owner ended for its dead proxy, both callers waited the same 250 ms to start the next. Each time the follower won, the command waited 2.8 s more, and the script had no verdict in 6 runs of 27.
A caller with a proxy now gives way, but only after an owner has stepped down, so that a crash makes a direct link no likelier. The `fetch` took up to 16.8 s in 12 runs before, and at most 2.9 s in 20 after.
