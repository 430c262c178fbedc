# One owner for a home

**The problem.** Every process on a home ran its own engine on the one store. They settled who sends by a lock file's length, who may queue by more lock files,
and got past a suspended process by finding it in `/proc` and signalling it. That made 45 of this journal's bugs (model-labelled), and each fix made the next:
K23's gave N245, N800, N981 and N1149. None of it could work in a browser, which allows one connection, or on Windows, whose locks are mandatory.

**The decision.** A core without I/O takes serializable requests. One process hosts it, and the commands and the page call that through a socket.

## Who hosts it

| option | why not |
|---|---|
| The first command itself | Ctrl-Z or Ctrl-C on that command stops everybody. That is K23 again, and worse |
| A service that stays | Somebody must install it, and it keeps a locked home's key in memory with nobody there |
| **A detached process that ends with its last caller** | Each lone command starts one more process. With opening and closing the store that takes 10 ms: `address` takes 15, and `phrase`, which needs no owner, 5 |

The last caller is answered only once the store is closed, since people and scripts copy `mail.db` straight after a command.

A program that opens a `Client` becomes the owner, because its transactions are closures, which cannot cross a socket. Dropping them would have broken every program of 0.4.0.
The cost: two such programs cannot share a home, and one that a debugger has frozen is not killed, so commands fail with an error that says so. `Handle::connect` has neither limit.

## An owner may always end

Everything else follows from that. A command has a random key, and its answer is stored with its changes, so a caller repeats it blindly. A wait for the network has a ticket,
which another owner takes for a new request. So there is one remedy for an owner that is killed, frozen, of an earlier release, over a replaced store or wrongly routed: start another.

**Frozen or busy?** A timeout cannot tell: an upgrade or a check of a large store takes minutes. Heartbeats would wake an idle device. Instead a caller that has waited a second
opens a second connection, which a thread greets without touching the store. No greeting brings SIGCONT, and after eight seconds SIGKILL. The process is the socket's peer, so no stale number
is ever signalled. Waits are counted in timeouts and not by a clock, or a laptop that wakes would kill its owner. Nothing is ever asked to stop again, which ends N1149.

## Routes

The first plan was to pass each caller's proxy to the owner, or to make it a setting of the home. Both miss `ip netns exec` and `torsocks`: a follower in a tunnel that found
the owner of somebody's `status` would have dialled outside it. So an owner has the whole environment of the caller that started it, and ends if the last caller to go online has another.
A proxy that works is kept for a caller without one. A caller with a proxy still queues nothing while another is online without it. Exemptions are now compared as text, and not by the map's guards,
which refuses a little more and needs no map.

At first the owner judged that by its own list of callers, and the gap while they reconnect to a new one was thought too short to matter. The page's browser test hit it on its first run: going online
with a proxy is just what replaces the owner. So a caller that dials directly holds a shared lock, which outlasts any owner.

## The socket

| where | why not |
|---|---|
| Loopback TCP | Other users can connect, and another network namespace cannot |
| The temporary folder | A service with `PrivateTmp` and its user's shell do not share it |
| An abstract name alone | It too belongs to a network namespace |
| **In the home** | FAT, Windows and paths of over about 90 bytes cannot hold one, and get a random name instead. Python's `copytree` fails on a home that is in use |

Both ends prove that they hold the store's key, so an open home serves nobody who lacks its passphrase. The proof covers the lock file's inode: otherwise a copy of a home would have called the original's owner.

The encoding is CBOR. Postcard cannot carry a request whose type is not yet known, and JSON has no bytes. Connections block, with a thread each, so that calls stay plain functions.

## What the tests had assumed

Scripts that killed or paused a command to crash or freeze a device no longer did so. Some failed, and `k6_wal_loses_queued_mail` would have passed with no log to harm. They now strike the owner too.
`upgrade_under_load` kills each start at its first write, and a caller then tried for 30 s and blamed another program. It now stops after eight deaths, and says what it saw.

## What is left

- Windows' named pipes have no timeouts, so noticing a frozen owner there needs a watchdog. Nothing has been built for it.
- A browser still needs its own waits around `Fetch` and its own preparing of photos: those are in `Handle`, which uses tokio.
