# N2662: the load's checker raised a false alarm over a file that was lost for a moment

Status: fixed

**Found by** a developer (a model), as one alarm of "file arrives" in the `losses` profile.

**What the record shows.**

| second | what happened |
|---|---|
| 150.1 | Every node was backed up |
| 153.9 | A long text was saved |
| 157.5 | A new device in low-data mode showed it as waiting |
| 158.2 | Every node was restored, which lost it |
| 159.4 | That device called it lost, which was true |
| 159.7 | Its sender had stored it again, and the device showed it as waiting |
| 236.6, 244.1 | The reader's two lasting devices got it whole |

**Cause.** The checker excused `lost` only for mail that never came back, or whose sender had repeated the command.

**Fix.** It also excuses that one reason, after a loss that may have taken the message, in a command that began before the message had to be back. The rule on how each file ends is unchanged. The product was right.

**Test.** That record now passes, and the plant for this rule is still found. The record has 6 MB, and is not in the repository.
