# A map update started again after each cut

Status: fixed

**Found by** the tester of long runs (a model). On a link of 16 kbit/s that was cut every 10 s, a returning worker never got an update of 19 kB, and so no mail.

**Cause.** An update is one notice, and its bytes lived only in that link's buffer.

**Fix.** The link tells the engine what has come so far, and the engine stores it. The next hello names its length and hash. Any guard whose update begins with the same bytes sends only the rest, and the signatures are checked on the whole as before.
Such progress pays for the next dial and resets its back-off.

**Cost.** An addition to the wire: `MapStart` after the hello, and `Notice::MapRest`. A relay of 0.3.0 hangs up on that hello, so after three vain dials half of them leave it out. A setting in the store holds the start.
A download starts again if the map changes before it ends.

**Test.** `reaching::returns::a_map_that_takes_longer_…` in the simulator.
