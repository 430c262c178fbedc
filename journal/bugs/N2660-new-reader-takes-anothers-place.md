# N2660: a new reader took another's place, and freed timers to erase its mail

Status: fixed

**Found by** a tester of devices (a model), in the code. A unit test confirmed it. It was not run on real processes.

**How it showed.** In a store from version 8, a program that was away at place 3 was no longer waited for once any other reader came at place 5.

**Cause.** [N2503](N2503-nameless-readers-hold-timers.md)'s fix guessed that a new reader was the nameless one, come back.

**Fix.** That fix is undone. A nameless reader is waited for until it lapses.

**Cost.** N2503 is back. It only delays an erasure, within the 14 days that the manual allows.

**Test.** `no_reader_takes_the_place_of_one_that_had_no_name`.
