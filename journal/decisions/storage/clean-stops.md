# Serving after clean reboots

## Problem
A reboot made a member a suspect, and suspects need five of five. With one member dead and two rebooted cleanly, four running members
were out for 30 minutes. A note on the disk can say "I stopped cleanly", but a backup of that disk says it too.

## Options
Failures in 200,000 runs of the model in [fencing](fencing.md). The directed tests are in the replica's `tests/stops.rs` and `tests/clones.rs`.

| rule | failures |
|---|---:|
| any number of clean members may make a bare majority | 1,375 |
| one clean member may | 161 |
| a majority with notes, and any suspect as the one more | 59 |
| two resumed members may make a bare majority | 34 |
| peers fsync "spent" outside the log | 4, since a refilled peer forgets it |
| **a majority and one more, or one resumed member; the next seat spends the note** | 0 |

## Two limits of any rule
- **Three of five cannot do.** A stops cleanly and is copied. A boots beside B and C, and its copy beside D and E. Each side sees two members
  down and one clean reboot. If that serves, both serve.
- **A restart must lose a little.** A and B stop, are backed up, restart without rebooting, and save mail with E. E dies, and A and B are
  restored. C and D see exactly the outage that was to be cured. So with two of five dead, two that stop together now wait for a fourth.

## Choices in the code
- **The note is the last act.** A process that went on as resumed would be seated before it exits, which spends the note that it just wrote.
- **The watermark of a resumed or clean copy goes on advancing**, with its nonce. A kill then changes nothing, and a restore is still caught.
- **A stop keeps older notes** of copies that never became current, so two reboots during one outage are as good as one.
- **A released watermark counts as a note.** As "current" it could be a leftover, since it names no seat. As "suspect" it would stall the
  upgrade of any swarm with a member off. Two leftovers in one swarm, at the upgrade itself, are the risk that is left.
