# Seed 605706: the checker called a mended file a repeat

**How it showed.** Of 28,500 new seeds, this one failed with `once: … is at both 27 and 35`.

**What happened.** A file of two parts was in the log of one survivor only, and had not been acknowledged. One part was damaged there, and an accepted loss gave it up.
The head was still served, as number 27. Two days later the sender tried again, and the swarm stored the file once more, as 35.

That is right: such a head must not stand in for a resend, or the file would be called saved and never arrive. A device shows an ID once.
The first guess was a drop that the loss had undone, but the seed has no drop. A line printed where the member finds that a head lacks a part named this ID and number.

**Change.** The checker lets a message stand twice, and no more, only if it has parts, not every survivor held it, and entries were given up.
`only_a_file_that_may_have_lost_a_part_…` plants the cases that must still fail.
