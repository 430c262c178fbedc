# N2129: correcting a name kept an earlier address in a group

Status: fixed

- **Found by:** the tester of clients (a model).
- **How it showed:** A contact got a new address, and then a corrected name. `group remove` left the lost device in.
- **Cause:** Only the typed name's earlier owners were looked for.
- **Fix:** So are those who had any of that person's names before them.
- **Test:** `a_removal_reaches_a_contacts_earlier_address_…`.
- **Cost, and what is left:** A member who now has no name, and once had such a name, is removed too. That is N2208, with a name that had passed from one driver to another. The list has the same claims in both cases, so the command now asks.
