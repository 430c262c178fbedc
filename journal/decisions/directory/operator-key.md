# Replacing the operator's key

## The problem

One key administers a network, and was named in every node's `network.toml`. If it leaked, the only cure was a new network.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Edit the directory nodes' files | Nodes would disagree while it is done, and a restored folder would bring the old key back. |
| Record it in the directory's private ledger | A directory restored from a backup rebuilds its ledger from the signed map, and would return to the old key. |
| Record it in the signed map | 32 bytes at the end of each node's update. Maps without it keep their bytes and their signatures. |

## What had to be right

- **Passes derive from the key**, so the new key cannot print an invite for an old pass. The same change adds a pass.
- **The old key cannot learn that it succeeded**, since a repeat is refused. The new key is on disk before the request, and reads the signed map to confirm.
- **A follower may not know the new key yet**, so only the leader refuses a caller.
- **Requests wait in a queue**, and their key is checked again when their turn comes.

A thief who uses the key first owns the network. A second key kept offline for recovery would answer that, and was not built.
