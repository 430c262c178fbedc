# N1827: restoring a damaged key left a locked home unlocked

Status: fixed

- **Found by:** a model, in the project's own documents.
- **How it showed:** With both key files damaged or gone, `restore` wrote the key without a passphrase.
- **Cause:** Only an intact key file could say that the home was locked.
- **Fix:** An empty `passphrase.lock` says so too. It is set right whenever the key is written or read. For a home that only 0.5.0 has opened, a damaged file's length tells.
- **Test:** `a_locked_home_stays_locked_when_its_key_is_restored_after_any_damage`.
- **Cost, and what is left:** One more file. A home whose key files were removed or cut short before this release ever opened it has nothing left to tell by.
