# The clumsy worker

## The problem
The device's faults were found by using it, one at a time, and most needed two mishaps together: a delete and a reused ID, or a full disk and a backlog. Tests of each command saw none of them.
So a seeded worker draws mishaps through the real commands, and a model that shares no code with the client checks what each person was told against what each device holds. The [audit](../../audit/README.md#the-clumsy-worker) describes it.

## Does it find anything?
On 0.2.0 all 12 seeds failed.

| rule broken | seeds | rule broken | seeds |
|---|---|---|---|
| work that waits is counted | 12 | a shown message stays | 3 |
| what a command says is so | 12 | a stale change undoes nothing | 2 |
| saved mail arrives | 9 | a removed person reads no more | 2 |
| a group stays open | 4 | once; in order; nothing waits for good | 1 each |
| nothing deleted comes back | 4 | | |

Nine also broke "unchanged", but partly through the model's first mistake below, and one got stuck.

## What it found while 0.3.0 was made
| seeds | fault | mended by |
|---|---|---|
| 11 | a worker's list of groups stayed lost | `0419203` |
| 30, 31, 36, 39 | `fetch` printed a message again; the first two on a full disk | `ae33252` |
| 24, 36, 38, 42, 53 | a file of a group that one had left waited for good | `2263ae2` |

| build | seeds | passed |
|---|---|---|
| `ae33252` | 40 to 69 | 28 of 30 |
| from `2263ae2` on | 22 to 24, 30, 31, and 70 to 117 | 53 of 53 |
| `9841cec`, also requiring that each steady member's device ends up in its group | 11, 12, and 118 to 127 | 12 of 12, with 123 run again after the model's last change below |

A seed picks the mishaps and not their timing, so a failure need not repeat. Seeds 36, 38, 39, 42 and 53 were not run again.

## Where the model was wrong
- It took a long text, or a long caption, to be listed only once its parts had come. It is listed with its head.
- It expected `fetch` to print a long text that `save` had printed.
- It took a refused `group confirm` for an answer. Somebody who has been demoted can only cancel, so their posts stayed held to the end.

## What it does not reach
No mailbox gets a backlog of over 100, so a worker's own mail is seldom shown ahead of the cursor. Directed tests cover that. Nor does it drive the page, or set a device's clock.
