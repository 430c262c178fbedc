# Other places with the devices' mistakes

The finders of N1820 to N1835, and a reader of their causes, named further places that might have the same mistake. A developer read each against the code. All were models. Where no test is named, the verdict is from reading.

## Deciding from an unread list or book

| Place | Verdict |
|---|---|
| `group add`, `create`, `remove` and `admin add` on a restored device | Fixed by N1820: all go through `look_up_current`, and then `check_names`. `nothing_goes_by_a_backups_name_…`, `…_gives_no_groups_key_…` |
| `timer` and `contact block` there | Fixed by N1820: `…_sets_no_timer_and_blocks_…` |
| `send --json-lines` and the page there | Fixed by N1820: every request that posts calls `check_names` |
| `resolve_with_old_keys` | Fixed by N1820: it begins with `resolve_people` |
| `delete --conversation`, `contact remove`, and `group vouch`, `join`, `confirm` and `cancel` | Sound. A backup's unread name is refused. Otherwise each acts on what this device shows under that name, and addresses no new mail |
| `staff_invites` from an old row | Sound. `import`, `replace` and the staff's page ask for the book first. An old invite admits nobody for good, since `Entry::merged` keeps only the latest generation's holder |
| `plan_import` with a doubted book | Sound: `staff import` waits for the book, and changes nothing if it does not come |
| An absent flag | Fixed by N2900. Open after a restore of every node: N2901 |
| A move that is on no list yet | Fixed by N2902 |

## Clocks that order decisions

| Place | Verdict |
|---|---|
| `Timers::merge` and `listed` | Fixed by N1823: `a_timer_counts_elsewhere_…` |
| `decide_block` and `decide_name` | Sound for a decision that knows of the other, since its version is higher. Otherwise partly fixed: N2903 |
| `replace_staff` | Fixed by N1844: `in_force::random_orders_on_devices_with_wrong_clocks_…` |
| The version in an import | Sound: it is above the row's, and the book has just been read |
| `Entry::merged` and an invite that was admitted twice | Open: N2903. Only one applicant stays, and both held the invite |

## Keys, timers and backups

| Place | Verdict |
|---|---|
| `TakeBackup` and `NoteRestored` after `phrase --forget` | Fixed by N1821: the owner's one identity is replaced, and both read that |
| An untimed post, or its resend | Fixed by N1822: `to_send` reads the stored "off" for every sending |
| Python's `follow`, and one reader's starting another's timers | Fixed by N1824: `a_timer_waits_until_each_reader_…` |
| The caption of a lost file | Fixed by N1833: `note_text_shown` |
| A timed message that fails | Sound: `erase_expired` spares a failure that has not been reported |
| Other deletions in a backup | Fixed by N3023 and N3029 |

## Connectors and files

| Place | Verdict |
|---|---|
| AVIF or HEIC in HTML, and `\/` or `%2F` | Fixed by N1891: `wrappings.rs` |
| Python's `Received.path`, and `save` | Fixed by N1897, in the one function that writes a copy |
| Python's `create`, `add`, `promote` and `demote` with odd names | Fixed by N1893: every list goes as JSON |
| `send_many`, and `delete` during a batch | Fixed by N1898: `a_message_that_is_gone_counts_as_saved_only_if_it_was` |
| `fetch --after start` on a linked device, and dropped mail with a file | Fixed by N2904 |
