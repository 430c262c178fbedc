# A worker's program for other systems

**The problem.** The one program was 48 MB, held the nodes, and built only for Linux. [Platforms](../../../docs/worker/platforms.md) has the result.

**A feature, not a second crate.** The worker's commands needed two functions of the nodes' crates. With those moved, `nodes` is a default feature, and there is one command line.

**Size.** With LTO and no symbols, Windows' program was 15.15 MB at `opt-level = "s"`, over the 15 that was wanted. At `"z"`, with the curves, hashes and JPEG codecs left at 3, it is 14.6 MB. What that costs in time was not measured.
Linux on x86-64 **misses**, at 16.1 MB, of which 2.2 are tables for unwinding. The curves and codecs at `"z"` too, and no backtraces, gave 15.7 on a slightly later tree: still a miss, for slower mail, so it was not kept. Zig's linker refuses to fold identical functions.
With roll calls it is about 17.1 MB. No crate has more of its symbols than `swarmpost-mail`, at 1.3 MB, and `regex` with its helpers has 0.4, so no one cut would do.

**The owner's socket on Windows.**

| | |
|---|---|
| Unix sockets | Windows 10 has them, but the library that is used here does not offer them there |
| TCP on loopback | any user can connect, and one who takes a dead owner's port could relay the greeting and then read the mail |
| `interprocess`'s pipes | no timeouts, by which a frozen owner is found |
| **tokio's pipes, awaited by parking the thread** | timeouts, and an access list that lets no other user write |

**Locks.** Windows locks no folder, so a file stands for it. Its locks bar reading, so the owner's notice has a file of its own. They do not convert, so a shared lock first gives up the other; `flock` does no better.

**UDP.** quinn's socket demands options that Wine lacks, and the client then silently used TCP. A fallback would have left the shipped path untested, so Windows always gets a plain socket. The check drops each protocol in turn.

**Opening the page.** The link is a secret until a browser claims it, and arguments show to every user. So the browser is given a private file that leads there.
