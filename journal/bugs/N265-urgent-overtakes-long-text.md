# N265: an urgent text overtakes an earlier long text

Status: fixed

**Found by** the tester of the worker's commands (a model).

**How it showed.** An urgent text arrived before an earlier one of 27 kB, though the manual said that earlier texts keep their order.

**Cause.** A long text travels in parts, like a file, and any short text overtakes parts.

**Fix.** Queueing urgent mail, or repeating a message as urgent, hurries the long texts before it in that mailbox. They pass files, and no head passes them. The texts behind share their refusal, or `sync` would never settle.
If the swarm has no room for parts, the urgent text goes alone, since that can last for days.

**Cost.** An urgent message waits for those uploads, and for an earlier urgent file that they stand behind.

**At the reader.** The rows are in the order written. `fetch` still prints a long text only once its parts are in, which can be after the urgent one. Holding that back was ruled out: saved mail must be visible within five seconds,
and in low-data mode the parts wait for `save`.

**Tests.** Those in `crates/worker/swarmpost-mail/src/tests/urgent.rs`, and `regressions/device/urgent_overtakes_long_text`, which was wrong before the fix.
