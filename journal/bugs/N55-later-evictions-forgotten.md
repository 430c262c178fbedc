# A new history forgot the eviction of a node that joined after the backup

Status: fixed

**Found by** the tester of the operator's tools (a model). After a restore of everything and `new-history`, the evicted node's card was admitted again, and it was sent every shard.

**Cause.** `new-history` evicted only nodes on the restored roster, and then overwrote the folder's map. Later hosts' roles and duties were dropped too. Reading showed two more ways: `admit` before `new-history` knew nothing of the folder's map, and a change to the restored network could overwrite that map first.

**Fix.** A request, `Exclude`, carries the departed keys and the hosts that the restored roster lacks. `new-history` and `admit` send it. The folder notes the map at each admission, retirement and invite too, and drops a map only for one that shuts out as much.

**Cost.** One more kind of request, which a directory of 0.3.0 refuses; it is sent only after a restore. The folder may hold `map-1` and so on beside `map`.

**Tests.** `a_new_history_bars_later_keys_and_keeps_later_hosts_roles` and `a_restored_network_admits_no_evicted_key_before_its_new_history_either`, in the operator's tests.

**Left.** What was done from another copy of the operator's folder is known only to that copy.
