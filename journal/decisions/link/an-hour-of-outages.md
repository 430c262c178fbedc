# What an hour of outages costs

**The problem.** `an_hour_of_outages_is_ridden_out_on_the_same_links` failed at 574a342a: on `geo`, 7 runs of 16 sent over 88 kB, and 5 may. It had passed at a64002da.
The worker is an idle follower whose link is dark for 8 to 20 s about once a minute.

**The wrong guess** was that one of 0.7.0's changes had made such a worker dearer: more parity, polls' spare route, the subscription's move to the leader, marks, the book or beats.
The means differ by 2.1 kB, and the standard error of that difference is 2.1 kB. In the traced hour all requests together took 1.8 kB, and no link was dialled.
So those changes explain 2 kB at most, and the test [had little margin](limits-and-luck.md). They were not measured one by one.

## Where the bytes went

Every output of the engine and every QUIC packet was logged for seed 700 on `geo`, with 50 outages and 89.5 kB up. Sizes include IP and UDP headers.

| | while dark | while lit | kB |
|---|---|---|---|
| probes of the read guard, and of the send guard as a witness | 302, 2 | 113, 81 | 30 |
| knocks by UDP | 198 | 165 | 26 |
| knocks by TCP, with the system's repeats, and pulses | 91 knocks | 76 knocks | 21, as the remainder |
| acknowledgments alone | 0 | 195 | 11 |
| packets with requests | 1 | 2 | 1.8 |

The lit column was the surprise. In an outage the witnesses take turns, and every third round knocks by TCP. The system repeats that knock after 1 and 3 s, while nobody repeats the round's probe.
So when the link came back, the knock's answer often arrived before any probe had got through. To the detector that was a witness against a silent guard, and it sent three quick rounds to everybody:
six probes, six knocks by UDP and two by TCP, and then six acknowledgments. That is about 1.2 kB, after more than half of all outages. The guard answered the first of those probes each time that was read.

## Options

- **Renew a subscription by one route again.** It would save under 1 kB, and move the draws of every long test. Not built.
- **Leave the send guard out of the quick rounds.** About 6 kB by the trace. But that guard's answer is what tells frozen read guards from blocked UDP. Not built.
- **Disregard a late answer.** The next round might then ask only a dead relay. Not built.
- **Chosen: give the guard one round trip.** If an inquiry's first answer is to a knock by TCP, and took half a second more than a round trip, the next round is one probe. If that goes unanswered, the quick rounds follow as before.
  This holds only on QUIC, with no request waiting, and within ten minutes of another outage.

| kB up on the test's seeds: mean; least to most | `geo` | `edge` |
|---|---|---|
| a64002da | 82.9; 74 to 92 | 91.8; 83 to 99 |
| 574a342a | 85.0; 75 to 94 | not printed |
| with this change alone | 61.7; 58 to 67 | 68.9; 62 to 76 |

Four other seeds, 732 to 735, gave 56 to 65 kB. A new test holds their mean to 75. N521's target of 60 kB for every run is still missed.

**The price,** by reasoning and not measured: a guard that dies during such an outage is convicted a round trip and 125 ms later. Without the system's repeat, the news would have waited for the next round anyway, up to 3.9 s after the last.
