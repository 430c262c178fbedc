# A catch-up said that no message was left

## Problem
A script that timed a catch-up through the page took `messages_left == 0` for the end of the overview, and reported 5 s for 1.2 MB on a link of 64 kB/s.
`status`, the bar of `sync` and the page all show that count. It fell to nothing after the first slice of a backlog, with 2,000 messages still to come.

A page says how many more of the items *asked for* remain, and the device stored that. Since [a backlog comes in slices](../decisions/link/urgent-first.md), that is only the rest of one slice. Release 0.4.0 asked for the whole gap, and was right.

## Options
| | |
|---|---|
| Count the gaps between the pages that are held | Exact, but each page is sealed, so it opens all of them for each one that comes |
| **Subtract what the cursor has passed, while any page is held ahead** | Chosen. It opens one page. The first page that is held starts the count afresh, since an earlier read in order has left its own |

`live::the_count_of_what_is_left_takes_in_every_slice` compares the count with the messages unseen, all through a catch-up. It fails without the change.
