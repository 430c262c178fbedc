# Where the time goes, at full size

The main job at full size is `fleet-staff`: 2,000 nodes and 60,000 enrolled staff, of whom 39,800 wake within a second. This is one run at `d9ba8582`, on empty disks, read by `bench/fleet`.
It used 71 virtual machines of eight cores: 7 for read guards, 7 for send guards, 6 for middles, 18 for members, 32 for workers, and one for the checker and the directory. It cost 116 core-hours.
Their processors differ by up to a factor of two, and their traffic goes through tunnels that use their own cores.

**The run failed.** No mail was lost or doubled, and all 960,461 sends were acknowledged. But 1,039 of 415,000 texts reached a connected follower late, by up to 19 s. All but two were among three posts to `all-staff` that were saved 3 s into the storm.
Of the wakers, 39,402 were [mimes](mimes.md) and 398 were whole. The mimes got 22% more packets than the whole ones. In the worst second some workers' processes waited 0.3 s for a core. So the waits are partly the lab's, and the mimes overstated the load on the hot swarms.

| | |
|---|---|
| took | 14.0 s at the median, 26.3 s at p99, and 54 s for the last. Whole wakers took 13.2 and 24.8 |
| the limit, for the mail alone | **7.3 s** for the last. A waker's mail needs [about 40 packets](whole-fleet.md#the-floor-of-the-storm-on-these-machines), a read guards' machine can send 36,000 a second, there are seven, and the handshake takes a second |
| the limit, with today's records | **12 s.** The changes to `all-staff` and the book [are about 40 kB](staff-in-the-lab.md), or 30 packets more |

| phase, in seconds after waking | half | 90% | 99% | last |
|---|---|---|---|---|
| the read link is up (whole wakers) | 0.2 | 0.2 | 0.5 | 0.8 |
| the first message is stored (whole wakers) | 1.1 | 2.0 | 3.6 | 5.8 |
| the first message has come | 2.2 | 3.6 | 5.5 | 11.7 |
| the worker's own mail, photos included | 7.9 | 17.7 | 21.8 | 53.9 |
| the groups' posts | 13.8 | 22.6 | 27.0 | 46.9 |
| everything | 14.6 | 22.9 | 27.1 | 53.9 |

These count mail that was saved by the moment of waking, and leave out the waker's own sends, so they differ a little from the report's.

| single requests, s | typical | slowest 1% |
|---|---|---|
| a send on `mobile`: before the storm; in its first 10 s; in the next 10 | 0.44; 0.62; 0.47 | 1.04; 3.3; 1.3 |
| a send, while 30 nodes join; while two hosts lose power; while 30 leave | 0.45; 0.45; 0.47 | 1.15; 1.04; 1.29 |
| a saved text, to a follower | 0.05 | 1.2 |

| until the 90%, in percent of a machine | computing | in the kernel, mostly sending | waiting for the disk | taken by the host | idle | busy before the storm |
|---|---|---|---|---|---|---|
| read guards, at 33,000 packets a second each | 31 | 33 | 0 | 4 | 33 | 7 |
| middles | 19 | 26 | 0 | 8 | 47 | 21 |
| send guards | 7 | 14 | 0 | 5 | 74 | 13 |
| members, 100 to a machine, and the directory | 25 | 36 | 2 | 4 | 33 | 38 |
| the lab's workers | 35 | 16 | 0 | 5 | 44 | 11 |

The members' emulated disks sleep, so that time counts as idle here. No machine dropped a packet. Between a quarter and a half of each relay machine's busy time is in no node, and is mostly the tunnel's.

**The machines mostly waited for twelve nodes.** The median member used 3.5% of a core. The six that hold `all-staff` used 45 to 70% each for 14 s, on their one thread, and the six that hold the book used 20 to 35%.

| by 75 s after the waking, for one member | onions | sent, MB | over all six, for each of 50,000 readers |
|---|---|---|---|
| of `all-staff` | 60,600 | 618 | 7 onions and 74 kB, with later polls and posts |
| of the book | 17,500 | 433 | 2 onions and 52 kB |

That is about twice what the formats need, and some of the excess is the mimes'. A first guess blamed them for asking again too soon, but mending that took only 6% off their packets. [Their entry](mimes.md) has what is known. The read guards sent 134 packets for each waker until the 90%, where 70 would do. One member's heap reached 557 MB, and the median one's was 36.

**The last were last because they waited for others.** The last 1% had 99 kB of mail where the first 90% had 91, and their first message came as early. They were spread evenly over the seven guards' machines, whose medians lay between 14.4 and 14.7 s.
For 362 of those 398 the last message was a post to `all-staff`. A whole waker's read of those posts took 0.3 s once it was made. The time went before it, in waiting for that group's changed record.

**A twentieth of the fleet hides this.** With the same share of every machine it has a twentieth of the load on the hot swarms, and took [3.4 s and 8.7 s](full-disks.md#a-twentieth-of-the-fleet) with a site burning.

## The questions for the next runs

One machine cannot put 40,000 readers on one swarm, and a twentieth of the fleet hides that swarm's load. So these need the same 71 machines, at about 116 core-hours each.

1. With mimes that read once, and members that serve followers first, do the five seconds hold, and what is the catch-up's limit then?
2. What do a smaller waking, cheaper hot reads and fuller packets gain together?

## The answers

Each column is one run of `fleet-staff`, on newly lent machines. The runs were not in turn on the same hosts, so they cannot rank small changes.

| | `d9ba8582` | `1231bd23` | `e5df2050` |
|---|---|---|---|
| what was new | | Mimes read once. Members serve followers first, and bound their uplink | [The book's log](../groups/book-log.md), guards' beats in any crowd, and [a job for the replay record](../storage/hot-swarms.md) |
| mimes' catch-up, median / p99, s | 14.0 / 26.3 | 10.3 / 16.8 | 13.2 / 17.6 |
| whole wakers' | 13.2 / 24.8 | 9.8 / 18.1 | 12.5 / 19.7 |
| own mail, photos included | 7.9 / 21.8 | 5.2 / 16.7 | 5.2 / 16.2 |
| the groups' posts | 13.8 / 27.0 | 10.3 / 15.4 | 13.2 / 17.5 |
| texts that reached a follower late; the worst wait, s | 1,039; 19 | none; 5.7 with its link's time | 12; 10.8 |
| other violations | none | [one, the lab's](../../bugs/N4941-lab-delivers-an-own-post-early.md) | none |
| sends on `mobile`, p99, s; attempts for each send | 1.2; 1.097 | 1.5; 1.133 | 2.6; 1.139 |
| the largest member's heap, MB | 557 | 131 | 112 |
| MB that a sampled member of the book sent in the storm | | 190 | 61 |
| a read guards' machine in the storm: calls to send a second; percent idle | 33,000; 33 | 31,900; 26 | 19,100; 36 |
| a read's mean wait at two members of `all-staff`, s | | 1.3; 2.2 | 2.3; 3.2 |
| percent of the members' machines that their hosts took: before the storm; in it | 4 in it | 8; 10 | 26; 17 |
| core-hours | 116 | 126 | 127 |

**The first question.** The five seconds held once, and the hot members' memory is now bounded. Much of the first gain is the lab's, since the earlier mimes read every group twice.

**The second question: together they gained no time.** The book's swarm sent a third of the bytes and the guards made two fifths fewer calls a second, but the median got worse. For 220 of the last 398 wakers the last message was still a post to `all-staff`.
So the guards and the book were not the limit, and the hot members are. They share full machines with a hundred neighbours each, and the last run's hosts were the busiest.
That very likely explains the slower median, but a regression in the last changes is not ruled out. On one quiet machine [the storm](../../checks/against-0.6.0.md) stood at 0.38 of 0.6.0's, where it had been 0.36.

**The last run failed.** The ten late texts that the report names are in ten mailboxes, and none is `all-staff`. One members' machine had no core to spare for 25 s, with 47% of its time taken by its host in the storm. Another had none for 12 s, and lost 67%.
The history was not kept, so nothing shows that the late texts were on those machines. No mail was lost, and all 960,456 sends were acknowledged.

**Not traced.** Attempts for each send rose past their target of 1.10 between the first two runs.

**A wasted run.** A run of `df243464` cost 110 core-hours and measured nothing. Its workers died while they wrote the book ([N5120](../../bugs/N5120-lab-drops-rows-of-the-book.md)), and nobody read their logs for eight minutes. The small trials had no book of the fleet's size.
Read a workers' machine's log as soon as the backlogs begin to load.

**The wrong guess** was that cheaper reads would take the hot swarm off the tail, so that read copies need not be built. Next are signatures off the hot member's thread, and then read copies.
