# Tests that judged luck

**The problem.** Five of the simulator's worker tests failed on and off from commit to commit. Each held 2 to 20 seeds to a limit just above
what those seeds had given. Any change to the random draws makes them other seeds, so a failure could not tell a regression from chance.

**The wrong guess.** Two figures missed twice running: an hour of outages took 88.6 and 91.8 kB against 88, and live mail's median was 3.05 and 3.1 s
against 2.5. The account's state, custody's extras and healing's probes were suspected. None shows in the figures.

**Measured** on the same consecutive seeds, from each test's first, on 0.4.0 and on 85b97a98. The hour's runs are its two seeds under 48 values of
`SWARMPOST_SEED_SHIFT`. Each cell has the mean, the median, the p90 and the worst.

| figure | seeds | 0.4.0 | 85b97a98 | old limit for each run | runs over it, then and now |
|---|---|---|---|---|---|
| mail after a guard's death, s | 96 | 2.08, 2.0, 2.4, 3.35 | 2.11, 2.0, 2.55, 3.35 | 3 | 3, 4 |
| mailboxes fetched between kills | 96 | 1.303, 1.30, 1.36, 1.46 | 1.316, 1.31, 1.38, 1.50 | 1.40 | 3, 6 |
| a slow upload, kB | 192 | 382.8, 383, 392, 401 | 382.6, 382, 392, 404 | 396.5 | 5, 6 |
| a text overtakes it, s | 192 | 6.8, 6.2, 11.2, 20.2 | only counted | 12 | 15, 14 |
| 25 groups: the newest, s | 96 | 2.49, 2.35, 3.0, 4.55 | 2.49, 2.3, 3.05, 4.9 | 5 | 0, 0 |
| live mail, s | 96 | 2.10, 2.3, 3.15, 4.0 | 2.11, 2.35, 3.15, 3.3 | 4.2 | 0, 0 |
| a send, s | 96 | 2.46, 2.2, 3.3, 5.8 | 2.51, 2.25, 3.6, 5.95 | 4 | 4, 5 |
| all text, over its floor | 96 | 1.070, 1.07, 1.09, 1.10 | 1.074, 1.07, 1.10, 1.19 | 1.4 | 0, 0 |
| an hour of outages on `geo`, kB | 48 | 81.3, 82, 87, 89 | 81.6, 82, 86, 97 | 88 | 2, 3 |
| on `edge`, kB | 48 | 89.2, 89, 96, 100 | 88.7, 89, 95, 101 | 88 | 27, 26 |

The upload's bytes leave out the runs whose text was late. No two means differ by more than 1.7 standard errors. The 1% between kills may still be
real, since a restored device now reads its list before its mail. Live mail ranges from 0.5 to 4 s, so the median of five seeds lands on either side of 2.5.

**Options.** Other seeds would pass until the next change. Higher limits alone would hide regressions. Making the system faster was not tried, since
no figure has clearly grown.

**Chosen.** The workloads are the same, on 32 consecutive seeds (64 for the upload) that include the old ones, in parallel. Each figure has three kinds of limit:

- **The mean** may be 0.4.0's plus three to four standard errors of the difference. That is 1% for the upload, 3% between kills, 5 to 6% for the hour,
  10% after a guard's death, and 2 to 26% for the rest. Before, the usual wait after a guard's death could grow by 40% and stay under the limit.
- **The old limit for each run** may be passed by as many runs as 0.4.0's rate explains, at a chance of about 1 in 1,000. On `edge` that mark is 96 kB, since 88 is below 0.4.0's median.
- **A ceiling** for every run catches a new kind of stall. It is the old limit wherever 0.4.0 always kept that.

The price is about five times the CPU. The test of 25 groups on 2G, and others that use `assert_usually_within`, still judge few seeds.

## Luck that hid two faults

The test of damage to a store's header and schema flips one drawn bit in each byte, and failed once when new tables moved the draws. All eight bits of
each byte showed two faults. In both, the store's check found nothing, and writes then failed.

- Seven of the eight bits of the header's write version make SQLite open the file read-only. Opening now calls that damage.
- `sqLite_sequence` can be read, since names ignore case, but SQLite adds no row to a table that it numbers. The check now compares that definition too.

The repair loses nothing in either case, and the test now always includes both.

## Three more, met by headcounts

They failed once [fetches changed](../storage/headcounts.md). The first two ran with eight values of `SWARMPOST_SEED_SHIFT`:

| test | before | after | now judged by |
|---|---|---|---|
| guards given up in a throttled download | 6 in 800; failed once | 7 in 800; failed twice | at most 6 workers in 80, where 1.7 are expected |
| files across cut flows | failed 5 times; a mean of 33 s and 620 kB | failed 3 times; 32 s and 613 kB | the means, within 7% and 4%. Of 96 runs, 2 may pass the old time and 3 the old bytes, by up to 60% |
| a stranger's urgent mail waits | early on 6 seeds of 120 | 2 of 40 | at most 3 of 12 |

A first limit, of 9 downloads in 400, took them for independent. It failed with 15, which were five satellite workers': one who has given up a guard does so again about half the time.

The tails are real: on TCP about one upload in seven stalls for over 20 s. That was not traced.

## Five more, met by the all-clear

[That change](one-trip-sends.md) moves every draw. Before and after are the same values of `SWARMPOST_SEED_SHIFT`.

| test | before | after | now judged by |
|---|---|---|---|
| a slow download's bytes | 5 of 30 runs over 1.22; a mean of 1.202 | 6 of 30; 1.204 | 16 seeds: the mean within 1.22, at most half over it, none over 1.27 |
| dials in a slow upload | failed on 3 shifts of 6 | on none of 6, but on the test's own seeds | at most 3 dials in 64 runs |
| guards given up in a throttled download | 24 workers in 640, and once 7 in 80 | 21 in 640, and 7 on the test's own seeds | the same share of twice as many: 12 in 160 |
| 500 texts on a satellite | not measured again | one of 40 took 6.6 s | one may pass 6.5 s, none 7.5, and the mean is within 5.8 |
| live mail behind 25 groups | a mean of 1.0 to 1.2 s, and 3.6 at worst | 1.5, and 4.9 | the old limits without the all-clear, and 5 s with it |

The last is no luck. Each live message there follows the last send, so quicker sends put them earlier in the backlog. With the all-clear denied the mean is 0.97 s.
`udp_that_works_badly_…` is unchanged, and failed on 2 shifts of 24 before and 3 after.

Three of the seven workers who gave up a guard had only moved to TCP, which demoted it. That is mended, but the count stayed at seven. Six of them had no statistics of their link.
In the two traces that were read, knocks passed a full queue in which every answer to a probe was lost.

## A second reading

A wrong test may be replaced only by one as strict, and most replacements in the last two sections were looser. So the originals ran again, with the same values of
`SWARMPOST_SEED_SHIFT`, on 4d6e57db and on a68302f6 with [the catch-up's changes](live-mail-and-tails.md). None shows a regression, though three shifts can show only a large one.
This table replaces those sections' limits.

| original test | shifts failed before | after | now |
|---|---|---|---|
| guards given up in a throttled download | 4 of 12; 14 downloads in 1,200 | the same | the old limit on the old seeds, beside the new one |
| a stranger's urgent mail | 0 of 12 | 0 of 12 | the old verdict on the old seed, beside the new one |
| a slow upload | 1 of 2, by its time | 0 of 3 | no dial, as before |
| live mail behind 25 groups | not run | 0 of 1, with the all-clear | all the old limits, with the all-clear and without |
| a name taken from a group | 6 of 20 | 0 of 20 | the old verdict in every case |
| files across cut flows | 4 of 4 | 0 of those 4, but it fails on its own seeds | 90 s for every run, as before. **Looser:** one run in 96 may pass its bytes, by a quarter. One does by 18%, with 1,770 kB for a file of 300 |
| a slow download's bytes | 5 of 12; a mean of 1.202 | 7 of 12; 1.199 | 32 seeds, with a mean within 1.208. **Looser for one run:** 10 may pass 1.22, and none 1.27 |
| 500 texts on a satellite | 2 of 3; a mean of 5.67 s, and 8.3 at worst | 2 of 3; 5.69 and 9.65 | the photos and three deaths are played again. **Looser:** one run in 40 may pass 6.5 s, up to 7.5 |

The last three fail on their own seeds with the old limits, and their new ones were set after seeing that. A regression that touches only one of their runs, and stays under the ceiling, now passes.

**Planted slowdowns,** made in the link:

- One more point of loss raises a slow download's mean to 1.209, 1.211 and 1.218, and times a fourth shift out. The first replacement, with its mean of 1.22, passed those three. All are over 1.208.
- A link 5% slower takes the 500 texts to a mean of 5.86 s and a worst run of 6.65, which fails both the new limits and the old.
- A link 10% slower adds 3% to the mean across cut flows, where dials take the time. Neither the old limit on time nor the new notices.

**Sound guards are still given up,** in about one throttled download in 85. Of 14 that were logged, six were on TCP, four on QUIC with statistics, and four without.
[One attempt](../../experiments/limits-and-luck-knock-at-the-suspect.patch) knocked at the suspect too, once a witness had answered, and gave it 4 s more if it answered. On four shifts that had give-ups,
it took nine to seven, which new draws alone could do, so it was left out. In four of the five left on QUIC, the verdict came before any answer to that knock.
A guess, not tested: after a blackout a witness link's repeated probes are answered together, and count as three rounds.

That guess was wrong, and [the cause is mended](tails-of-bad-links.md). Files across cut flows have their old limit on bytes again. A slow download still passes 1.22 in one run of 32.

## The first limits, as expected failures

Three limits that were eased are back beside their replacements, as `open_n521_…`: a slow download's 1.22, 6.5 s for 500 texts on a satellite, and 0.8 s beside a leader that keeps stalling.
Each starts with its first case and goes on until one misses, so that new draws do not make it pass by luck. None is a promise, and no fix was tried.
