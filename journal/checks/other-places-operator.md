# The operator's tools: other places with the same mistakes

The testers of 0.5.0 named these beside their finds. A model checked each against the code.

| Place | Result |
|---|---|
| `Draft::grant` guarded only sites, and counted only nodes that were up | Fixed by [N1871](../bugs/N1871-unreadable-map.md): `the_roster_gets_no_annex_…` |
| That guard passed an `admit` with a site while the old nodes were off | The same. It looks at the first annex row, whatever request adds it |
| `Draft::enforce` applies facts outside that guard | Sound: it applies only facts from the log or the roster, and neither has any below feature level 2 |
| `can_compare` in `Draft::merge` goes by the nodes that are up | Sound for formats, which `can_use_annex` guards. Going by the level would only put off what is left of [N1875](../bugs/N1875-folder-undoes-mid-upgrade-settings.md) |
| The annex's other writers | Sound: hand-overs, leavers, the time and skipped versions each check the level. Slow sites need sites |
| No finding named a node that cannot read its map, such as one that was lost through the upgrade | Fixed by N1871: `operator/old_node_that_returns_is_named` |
| The DNS name, the mailboxes' size and the retention went back in mid-upgrade | Fixed by N1875, for every kind in `Setting::all`: `operator/second_folder_undoes_mid_upgrade_settings`. Open if both folders decide: `open_n1875_…` |
| `Selection::select` refused a site that was named after the backup | Fixed by N1870: it uses the roster with the folder's facts applied. `operator/evict_by_site_bars_no_later_node` |
| An old folder undid `set-site` in a directory that was set up from its keys, or whose loss was accepted | Fixed by [N1872](../bugs/N1872-restore-undoes-set-site.md): both take the fleet's roster, which has the time. `a_restored_directory_keeps_a_corrected_site_…` |
| `Rulings::of` orders two folders' `SetSite` by their clocks | Was still wrong: [N2962](../bugs/N2962-fast-folder-undoes-set-site.md). Clocks now decide only if a restore of every node has left no trace of the first, as for [rival settings](../../docs/protocol/facts.md#rivals) |
| A renamed host with no `site` in its settings lost its site | Fixed by [N1873](../bugs/N1873-rename-undoes-set-site.md): `a_renamed_host_keeps_its_site` |
| `start-over` tripped on its own merge | Fixed by N1877, since it shares `begin_history` |
| A relay that never started covered its duty | Fixed by [N2143](../bugs/N2143-unstarted-relay-covers-a-duty.md): `a_relay_that_has_never_started_…` |
| Reserves keep most of the first signers' keys in one site | Open: they are [retired keys](../bugs/K38-retired-directory-keys.md), and the threat model now says so |
| With relays in only two of three sites, a fire leaves one witness, so the directory may replace nobody | Sound, by reading: one site's word must not have another called lost. `declare-lost` ends the wait |
