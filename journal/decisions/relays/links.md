# Links, and the node's loop

## Two transports behind one interface

Earlier studies found that TCP takes half of QUIC's CPU and a quarter of its memory, and that QUIC wins on lossy links. So nodes use
TCP and workers QUIC. For networks that block UDP, the choice was a multiplexing library or four frame types of our own. The order of
classes and the credit for drained bytes have to be decided above the transport in either case, so both transports implement one small
trait, and the worker's and guard's logic exists once. No library was tried.

One task serves a whole link, and offers the transport its streams in order. With a task for each stream, whichever woke first would
take the space that an acknowledgment frees.

Measured with one process holding 2,000 links of each kind, as growth in resident memory, once each:

| | each | target |
|---|---|---|
| a worker over QUIC, after one request | 52 kB | 60 kB |
| another node, after 11 kB each way | 11 kB | 20 kB |

An idle node link holds no buffer of ours: frames are decoded in rustls's buffer, and handshakes are boxed so that their memory goes.

2,000 workers that dialled one guard in the same instant all had an answer within 0.9 s. With 8,000, on a busy machine, the median was
3.4 s and the slowest took 28 s; the guard's socket dropped 4,093 packets. That tail was not investigated further.

## Larger reads did not help

rustls reads 4 KiB at a time, so I expected a 64 KiB read in front of it to save system calls. Between two links on one thread, a frame of
11.5 kB cost 6.1 to 6.7 µs in batches of 16 without it, and 6.7 µs with it: the extra copy cancels the gain. It was dropped. Frames of
200 kB cost 200 µs, and 104 µs once glibc was told not to return freed memory (`MALLOC_TRIM_THRESHOLD_`, `MALLOC_MMAP_THRESHOLD_`), so for
large batches the allocator is the next thing to try.

## Simultaneous dials

"The lower key's dial wins" is not enough. The loser's abandoned handshake can finish late, and looks just like a restarted peer whose
new connection should replace the old. Each greeting therefore carries a boot number and a count of dials, and a dial that the open
connection's greeting already covers is ignored.

## Abandoned connections

A cap on unfinished handshakes that refuses new ones lets idle sockets lock everyone out. The oldest is closed instead, and strangers
get at most a quarter of the file handles.

## A bug that passed the smoke scenario

The link stopped reporting drained bytes once a stream's last reply was queued, since no more credit was needed. But the relay counts a
stream against its link until those bytes have drained, so it would have pushed a link back for good after 256 requests. Neither side's
tests saw it, as each used a stand-in for the other. It was found by reading the two together, and the stand-in now checks every byte.

## The runtime folder

It is named by the node's key alone. Adding the data folder's path would keep test runs with equal keys apart, but an operator who ran a
copy of the folder and then went back to the original would find that original's old watermark waiting to vouch for it.
