# Expired mail is stored again after a short pause of a guard

Status: open

**Found by** the manual's own caveat. The tester of known bugs (a model) showed it on real processes.

**How it showed.** At a retention of 2 s, a send guard that was paused for 6 s delivered an old copy of a message that had expired.

**Cause.** A node throws away what waited in its sockets only after a stall of 10 s, and IDs are forgotten with their mail.

**What a fix needs.** The stall that counts must be no longer than the retention, or IDs must outlive their mail. There was no time for either. It takes a retention of under 10 s.

**Test.** `known/k12_expired_mail_comes_back`, expected to fail.
