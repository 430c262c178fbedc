# N4124: a node that returns late hands nothing over

Status: open

**Found.** A second reader (a model) found it in the promises. It has no test that is expected to fail.

**Cause.** A shard forgets an ID with its mail, so a late hand-over could bring back mail that had already come back and expired. [The rule of one date](../decisions/storage/one-date.md#hand-over) therefore ends hand-over once the first mail that came back has expired. 0.6.0 handed over however late, and revived expired mail.

**Fix to try.** Let a shard remember the IDs that came back after a loss, and hand over only the others.
