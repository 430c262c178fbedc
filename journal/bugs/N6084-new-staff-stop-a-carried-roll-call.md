# N6084: no carried post to all-staff was saved while people enrolled

Status: fixed

**Found by** the tester of the courier (a model).

**How it showed.** One person enrolled between each two trips. After four trips the roll call had not gone, and nothing said why.

**Cause.** A post to an announcement group had to name the very record in force. That covered one case: an admin who had stepped down when the record had no room for another admin secret.

**Fix.** Stepping down always gives an announcement group a new key, and the swarm judges every post by its key. `courier open` says when a group has changed too much to take a post.

**What is left.** A post that meets a removal cannot be saved, since the removed person could read it. Nor can one whose record the swarm has forgotten, after 64 or more changes. Each goes again in the next file.

**Test.** `courier::posts::an_announcement_takes_one_trip_while_people_enrol`, which failed without the fix.
