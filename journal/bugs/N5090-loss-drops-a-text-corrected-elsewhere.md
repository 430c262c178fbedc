# N5090: a loss silently dropped a text that another device had corrected

Status: fixed, and never released

**Found by** a reviewer (a model), who read the fix of [N5020](N5020-loss-drops-a-file-corrected-elsewhere.md).

**How it showed.** A laptop sent a text, the phone corrected it, and the swarm was lost. The phone never connected again. The reader got neither version, and the laptop went on showing both as saved.

**Cause.** That fix passed over a corrected text, and left its correction to the device that had made it. Before it, the laptop had at least said that the text was lost. Its test let the phone return.

**Fix.** The device repeats the correction of a text as it does that of a file, under the correction's own ID. The old words do not go again.

**What is left.** If the correction has been deleted from the laptop, nothing goes and nothing is said, as for any message that its sender has deleted.

**Test.** `letters::a_lost_text_arrives_as_another_device_corrected_it_…`, for a person and a team, and for a reader who had the words already. N5020's test now expects the corrected text before the phone returns.
