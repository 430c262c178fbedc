# N1829: a device that was just linked said that nobody had a name

Status: fixed

- **Found by:** a model, in the project's own documents.
- **How it showed:** `send NAME` before the first `sync` said that no contact or group had that name.
- **Cause:** The device had yet to read its list.
- **Fix:** Until it has, the error says so, and to sync first.
- **Test:** `a_device_that_was_just_linked_does_not_say_that_nobody_has_a_name`.
- **Cost, and what is left:** None. Names still need that one `sync`.
