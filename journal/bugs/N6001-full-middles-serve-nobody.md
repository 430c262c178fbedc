# N6001: behind full middle uplinks, a waking crowd was almost never served

Status: fixed

**Found by** the tester of storms (a model), who limited two middles to 12 Mbit/s each and woke 500 workers with 52 MB of posts.

**How it showed.** After 70 s, 287 of 343 readers still lacked mail. The middles had sent 157 MB to deliver 2.3. The collapse went on after the links were made five times faster.

**Cause.** Large replies waited in one line for each connection, of up to 64 MiB. Pings passed that line, so the guard saw a quick middle and started every read. Once the line was longer than a reader's timer, each read was given up and asked again. Closing a circuit left its frames in the line, so the link carried nothing but frames that nobody awaited.

**Fix.** There are three parts, which [the decision](../decisions/relays/full-links.md) explains. A closed circuit's frames are dropped. A reader whose frames wait is told so, and gets one before that word runs out. The guard starts no more reads than the middle is serving.
The tester's crowd then had all its mail, on 61 MB. That is one run, on a busy machine.

**Cost.** The wire has a new word, `Delayed`. While 16 or more readers wait at a middle, a group's poll waits its turn at the guard even if it would bring nothing. A dishonest middle can hold a read up for 20 s at each frame, and not only at the first.

**What was guessed wrong.** That one word and 20 s of patience would do. A crowd that wakes within a round trip is all admitted before any word comes, and its last readers waited longer than that. Members then sent 1.5 to 2.3 times what was delivered.

**Test.** The simulator's `full_links::…`, for groups, for workers' own mailboxes and for branches. Its uplinks have a rate, and use the real line. `aside.rs` and the relay's `full_links::…` test the parts.
