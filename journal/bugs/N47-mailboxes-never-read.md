# With push, mailboxes past about 640 were never read

Status: fixed

**Found by** the tester of the library (a model). A program read 1,000 mailboxes; 638 got their mail, and no error was given.

**Cause.** Only groups past the 256th mailbox were polled. Every other mailbox subscribed, and they used up the link's streams. The place in that count was also by key, so a group could lose its push to a program's mailboxes.

**Fix.** The device's own mailbox comes first, then groups, then the rest. All past the 256th are polled each minute, as the manual said.

**Cost.** Mailboxes 257 to about 640 had push by accident, and are now polled.

**Test.** `reaching::stalls::a_follower_of_a_thousand_mailboxes_…` in the simulator.
