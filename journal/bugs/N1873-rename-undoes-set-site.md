# A new name for a host undid `set-site`

Status: fixed

**Found** by the tester of the operator's tools (a model), on real processes. The renamed host went back to the site in its `node.toml`, and `network sites` called the true site safe to lose.

**Cause.** A new name is a new host, which had no site to compare the card with.

**Fix.** A node that keeps its IP address takes its site to the new name.

**Cost.** A card that names another site is refused until `node.toml` is corrected. It missed [two cases](N2141-reused-name-undoes-set-site.md).

**Test.** `tests::sites::a_renamed_host_keeps_its_site` in `swarmpost-directory`.
