# N4700: a directory node that started on a failing disk forgot that it was a witness

Status: fixed

**Found** by the simulator's seed 4715990, on dd835a29. It was the only failure in about 16,000 new seeds.

**How it showed.** Every node lost power, one directory node lost its disk, and another started while its disk was failing for a third of a second.
Two minutes after the faults had ended, the members still waited for the operator. No mail was lost.

**Cause.** A directory node read its file `progress` once, at its start, and took any error for an empty file. So it was no [witness](../../docs/design/replication.md#when-the-directory-is-asked), and once the disk worked it wrote that over the sound file.
One original of three was left, where it takes two.

**A wrong guess.** The seed's faults all fell in the network's first four seconds, so the founding was blamed. The trace showed that it had no part: this could happen at any age.

**Fix.** A file that the disk will not give is tried again each second, and merged with what has been heard meanwhile. Nothing is written over it until then.
A bad sector gives the same error as a failing disk, so the file is given up only if it fails again after the disk has written another. That is the log's own rule, and its code.

Refusing to start would have needed less code. But such a node still reports its disk, and that is how the operator hears of it.

**Cost.** About 50 lines. A search for the same mistake found [N4940](N4940-failing-disk-has-no-deposits.md).

**Tests.** `copies::a_directory_node_that_starts_on_a_failing_disk_…` in the simulator fails without the fix. `a_record_of_progress_in_a_bad_sector_…` guards against waiting for ever, and passed before too.
