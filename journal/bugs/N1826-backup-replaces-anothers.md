# N1826: `backup` replaced another identity's backup

Status: fixed

- **Found by:** the testers of devices and of connectors (both models), apart.
- **How it showed:** Two homes each ran `backup mail.backup`, and the first file was gone.
- **Cause:** Any file that began like a backup could be replaced. Its header opens only with the phrase, which a device may lack.
- **Fix:** Version 2 of the format has a keyed hash of the sealed header, which any of the identity's devices can check, and which links no two files for anybody else. It is checked before writing, and again before the rename.
- **Test:** `a_backup_replaces_only_its_own_identitys_even_from_a_device_without_the_phrase`. The published version 1 file is still read in a test.
- **Cost, and what is left:** 32 bytes. 0.5.0 cannot read the new files. A device without the phrase will not replace a version 1 file, even its own.
