# Staff in the lab, and whether their swarms are hot

## Enrolling 60,000 people

| option | verdict |
|---|---|
| A real registrar | It takes in one request and sends six invitations for each person, on one thread. The notices in each mailbox are also mail that the checker has not seen sent |
| **Store what a registrar would leave** | Each worker's process stores their lock, and one process builds the book and `all-staff` with the product's code. Each device then finds its organisation as a restored one does. No notice exists |

A run with 120 workers and a book of 60,000 took 158 s to set up, over links of 20 to 160 ms, and 35 s with no delay. The difference is the pieces of the two large records, which go one after another. That part does not grow with the number of workers. No setup of 60,000 workers has been timed.

The first version gave `all-staff` a roll, since it made posters as an ordinary admin does. A profile showed each waker opening 60,000 fingerprints.

## Thin workers

The plan was a store that keeps only cursors and digests. But the engine's downloads, retries and records all run on the real store, so such a worker would not have asked for the same things.
What cannot fit is the book: 60,000 rows and a record of over 10 MB on each device. So a thin worker is the real client with one difference, which is that it fetches the book's changes and keeps only the record's name.
In a profile of a debug build, a whole worker spent 77 ms on a day's changes to the book, and any worker about 50 ms on the rest of its waking.

Whole workers share the thin ones' processes, and the report compares the two. Thin ones never draw the lot to keep a revoked person's lock.
