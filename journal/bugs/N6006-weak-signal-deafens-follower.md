# N6006: after a spell of weak signal, a follower stayed deaf on a sound link

Status: fixed

**Found by** the tester of links (a model), whose link lost full packets and passed short ones for 85 s.

**How it showed.** Once the link was perfect again, followers had a waiting text 15 to 58 s later, and queued mail left up to 49 s late. Meanwhile they sent nothing at all.

**Cause.** The dialler had two ideas of an answered knock. Any answer since the last dial stopped the knocks, but only one of the last few seconds brought a dial. Once an answer had aged, nothing renewed it, and the device waited for a blind dial.
The send link had spent the budget on handshakes that never ended, and waited for its next promised dial.

**Fix.** Knocks stop only while the answer is fresh, or while no dial could go anyway. A duty whose last three handshakes have not ended dials at once when a newer link of the other duty has worked.

**Cost.** That dial may overdraw the budget, once for each such link.

**Test.** `reaching::evidence::after_a_spell_that_loses_only_full_packets_…`, for ten lengths of spell.
