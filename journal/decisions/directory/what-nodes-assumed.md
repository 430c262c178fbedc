# Seven things that a node took for granted

A reader (a model) compared the code with what its libraries, the kernel and Prometheus really do. None of these lost mail. The scripts are in `regressions/operator/`.

| assumption | what happened | fix | test |
|---|---|---|---|
| A segment that changed after its table was overwritten | `tar` writes them in any order. With 192 MB, every start then took 19 to 27 s, not 1 | After a clean reading, one byte of the table is written again. Three starts now take 22, 1 and 1 s | `copied_folder_slows_every_restart` |
| Prometheus keeps its targets | Only in memory. If it and the monitor restarted while every node was down, no critical alert fired | The monitor stores the list. `SwarmpostNothingKnown` covers one that cannot | `outage_after_monitor_reboot_pages_nobody` |
| A failed write to the index leaves nothing | fjall keeps the file until it is opened again: 13 tables after a minute on a full disk | Open it again after a failed write: 1 table | `full_disk_leaks_index_tables` |
| fjall returns an error for a folder that it cannot read | It panics at `keyspaces/1.bak`, and at a folder among its tables or journals | Any folder that it did not make causes a rebuild | `stray_folder_in_index_stops_node` |
| A file system has hard links, or a rename that refuses to replace | `node init` failed on one with neither | The name is held by an empty, locked file, and then renamed over | `node_init_without_hard_links` |
| Replacing a file erases it | Expired onion keys could stay in free blocks | The old file is overwritten through a handle, after the rename | a unit test in `keyring.rs` |
| A process that runs is ready | `systemctl restart` returned before a member had caught up, and a hung node stayed hung | `Type=notify`, and a watchdog fed by the node's loop | `systemd_is_told` |

## Options that lost

- **Catching fjall's panic.** A node ends at any panic, on purpose. A mark that says "opening" would catch every such panic, but a kill during a start would then cost a rebuild of the whole index.
- **Telling systemd only when the node serves.** A new node cannot serve until it is admitted, nor a member until its swarm runs, so a script that starts them in turn would hang at the first.
  A start waits only for copies that are catching up, and for a minute at most.

Overwriting does not reach old blocks on a file system that copies on write, or inside an SSD. The unit has still not been run under systemd itself.
