# The curious node

## The problem

Promise 5 was checked by searching disks and logs for addresses, and by checking that a path has three hosts. Both passed at `dcf1e50`
while one guard could pair senders with recipients by time and size. A claim about what a node can learn needs a node that tries.

## Where it runs

| option | why, or why not |
|---|---|
| the lab's real processes | To score a guess, the lab must know which worker a guard's link belongs to. The address never leaves the listener, by design, so this needed a hole in the shipped code or a second guess to score the first |
| **the simulator** | It knows every link's owner, drives the shipped relay and engine, and has no scheduling noise, which favours the guesser. The same 500 lines ran on `dcf1e50` unchanged, as `94ab2b5` |

It does not see QUIC packets, so it says nothing about what acknowledgments or pulses show.

## Results

`swarmpost-lab curious`: 60 workers, 9 relays, 1,000 messages in each trial, seed 0. Light is one message in 2 s, and heavy ten a second. Cells are right guesses of all
guesses, for the relay and method that are furthest above chance. A star marks more than the most in 10,000 shuffles of the labels.

| one relay pairs sender and recipient | `dcf1e50` | with duties | all relays together, with duties |
|---|---|---|---|
| light, push | 43 of 85 * | 3 of 58 | 756 of 980 * |
| light, push, faults | 35 of 67 * | 2 of 67 | 669 of 695 * |
| light, polls | 20 of 154 * | 7 of 227 | 277 of 708 * |
| light, polls, faults | 19 of 142 * | 6 of 227 | 301 of 728 * |
| heavy, push | 33 of 125 * | 11 of 307 | 501 of 799 * |
| heavy, push, faults | 36 of 143 * | 1 of 18 | 488 of 736 * |
| heavy, polls | 7 of 163 | 1 of 30 | 34 of 804 * |
| heavy, polls, faults | 4 of 63 | 2 of 55 | 41 of 854 * |

| | `dcf1e50` | with duties |
|---|---|---|
| one relay pairs a sender with the recipient's swarm: light, push | 14 of 15 * | no relay sees both, so no guess |
| guards name a dead swarm's workers: push; polls | 27 of 27 *; 20 of 20 * | 16 of 16 *; 19 of 19 * |
| a member names the author: light, push | 38 of 50 * | 57 of 200 * |
| the same: light, polls; heavy, push | 43 of 235 *; 63 of 283 * | 40 of 918 *; 35 of 888 |
| a guard finds its 5,000-byte mark: light, push; light, polls | 40 of 40 *; 38 of 40 * | 40 of 40 *; 36 of 40 * |
| the same: heavy, push; heavy, polls | 38 of 40 *; 10 of 40 * | 27 of 40 *; 2 of 40 |

Duties close the first two leaks. The delay of a send makes a member's guess right 29% of the time in place of 76%, and it names as many authors as before
if it is willing to be wrong more often. Coarser replies barely hide a mark on a quiet guard. An outage of a whole swarm shows its workers to their read guards, before and after.

## Wrong guesses

- The first marking guard made almost no guesses, which looked like success. It was waiting for one frame of over 5,000 bytes, and replies are cut smaller.
  So each method must first be seen to work on the old design, and the test in CI requires all relays together to succeed.
- The best of nine relays and two methods is always above the mean of the shuffles: 11 against 5.2. Only the most of many shuffles is a fair bar.

## Not tried

Writers and recipients are drawn independently. People who answer at once give a send guard a correlation that no protocol hides.
