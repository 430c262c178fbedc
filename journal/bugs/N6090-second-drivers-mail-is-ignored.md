# N6090: the later of two drivers' files was ignored

Status: fixed

**Found by** the tester of the courier (a model).

**How it showed.** Two drivers carried one file. The second's copy had been opened already, said `open`, and its newer mail was not shown. A second `carry` into the same folder asked nothing, and printed the same line as the first.

**Cause.** A whole answer erased the keys of all its onion's routes. `carry` took a finished file for a trip to resume.

**Fix.** Each route's replies now have a key of their own, and a read of mail forgets only those that a file has used. `carry` says that a file had been carried already, and how to ask again.

**Cost.** The wire's reply keys take one more hash for each hop. Once one driver's answer is taken, the other's opens only under a group's present keys.

**What was guessed wrong.** Forgetting a route's name seemed enough. But the kept seeds open the packed request, whose proof lists every name, so a seized device could have read an opened file again.

**Test.** `courier::late::two_drivers_of_one_file_…`, and `courier::carrying_goes_on_after_a_cut_…` among the program's tests.
