# The same mistakes elsewhere: staff, roll calls and groups

The testers of 0.5.0 and a reader of their finds (all models) named these places. A model checked each against the code. "Sound" was read and not run, unless it says so.

| place | verdict |
|---|---|
| `staff_invites` gives a replaced invite from an old row | Sound. Commands read the book first. The page may show a spent invite, but `admit_applicants` waits for the book, and turns that down |
| `resolve_with_old_keys` removes only a former address | Fixed by [N1820](../bugs/N1820-backup-sends-to-former-address.md) and [N2129](../bugs/N2129-corrected-name-hides-old-key.md) (`a_removal_reaches_a_contacts_earlier_address_…`) |
| `plan_import` takes a doubted book | Sound for the command and the page, which wait for `is_staff_checked`. A Rust program must call `check_staff` itself |
| `set_members` ignores rejections; an import adds to a team that the registrar has left | Fixed by [N1845](../bugs/N1845-import-done-but-team-unchanged.md): `read_teams_back` holds each change against the record (`in_force::a_change_to_a_team_in_other_hands_…`) |
| `put_out` skips a group whose record is unread | Fixed by [N1845](../bugs/N1845-import-done-but-team-unchanged.md): `take_office` (`in_force::somebody_who_becomes_an_admin_…`) |
| `reinstate` and `replace` beside a wrong clock | Fixed by [N1844](../bugs/N1844-revocation-loses-to-a-fast-clock.md) (`in_force::random_orders_on_devices_with_wrong_clocks_…`) |
| `take_row` does not publish an unused invite | Fixed by [N1843](../bugs/N1843-unused-invite-outlives-import.md) (`in_force::another_device_withdraws_an_unused_invite`) |
| A row's version comes from the clock | Sound. An import reads the book first, and goes above the version there |
| `Entry::merged` gives an invite that was admitted twice to the slower clock | Sound. Each device takes applicants in the order in which it heard them, and reads the book first. If two still differ, all agree on one, and the other is revoked |
| A leaver of `all-staff` keeps the revoked in their groups, and is on no board | Fixed by [N1846](../bugs/N1846-leaver-of-all-staff.md) (`in_force::nobody_leaves_all_staff_…`) |
| Somebody who was rebuffed never asks again | Fixed by [N2428](../bugs/N2428-reinstated-invite-stays-rebuffed.md) (`groups/reinstated_invite_stays_rebuffed`) |
| `is_endorsed` hides a call for help while a lock is being read | Fixed by [N1841](../bugs/N1841-sign-out-hides-a-call-for-help.md): `hear_letter` keeps every reply |
| The same on a second or restored device, and for "safe" | Fixed by [N2540](../bugs/N2540-thiefs-safe-counts-on-a-new-device.md) and [N2542](../bugs/N2542-restored-board-counts-a-revoked-safe.md) (`boards::random_answers_and_seizures_…`) |
| A `Leave` or `Vouch` from before a sign-out stays doubted | Sound. A thief may have sent it, so it waits for a claim (`claims::what_was_saved_before_a_sign_out_…`), and the member stays or posts wait |
| `is_endorsed` discards a posted note while a lock is being read | Only when it is read again. Fixed by [N3301](../bugs/N3301-posted-note-is-dropped-when-read-again.md) |
| The page's answer to two calls | Fixed by [N1840](../bugs/N1840-second-caller-loses-the-position.md), in the request that it shares with the command |
| A contact misses word of a sign-out that has expired | Fixed by [N1853](../bugs/N1853-word-of-sign-out-expires.md) (`shut_out::a_contact_whose_word_…`) |
| An admin's post does not wait for a renewal | Fixed by [N1847](../bugs/N1847-posts-sealed-to-shut-out-device.md). No test isolates it |
| `Water, Logistics` and an Arabic semicolon make one team | Fixed by [N1848](../bugs/N1848-misread-teams.md) (`a_list_of_teams_is_not_taken_for_one`) |
| A last row `Total,4 staff,,` is a person | Not changed. The import lists it as added. It has no team, and revokes nobody |
| The groups' story asks an old device whether the group is for announcements | Fixed: `Story` keeps that |
| The CSV of a partial board | Open: [N2944](../bugs/N2944-partial-boards-file-passes-for-whole.md) |
| A second device drops a leaver who said "safe" | Open: [N2945](../bugs/N2945-second-board-drops-a-safe-leaver.md) |
| An outsider hears of a reinstatement only at a sync | Sound for commands, since each that waits has the books read again. In one run on real processes, the next `send` got both posts saved. An idle follower was not tried |
