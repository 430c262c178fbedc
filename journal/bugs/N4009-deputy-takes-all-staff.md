# N4009: a deputy could take all-staff from the registrar

Status: fixed

**Found by** a tester (a model). Posting took an admin, and any admin can demote the others.

**Fix.** [Posting is not administering](../decisions/groups/posters.md).

**Left.** A group from which 0.6.0 has already removed the registrar comes back only when one of its admins adds the registrar again. Until the registrar's first sync on 0.7.0, an earlier deputy still has the admin secret, which an altered program can use.
