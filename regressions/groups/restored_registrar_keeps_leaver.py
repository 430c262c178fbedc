"""A registrar is restored from its phrase, and imports a spreadsheet that lacks John, with --wait. He must be revoked, or the
import must not be called in force. Control: the restored registrar syncs before the import."""

from local_network import CONTROL, need, up, verdict
from office import load, office, sync

up()
registrar, zoe, john = office("E1,Zoe,Goma,Water\nE2,John,Goma,Water\n")
restored = registrar.restored()
if CONTROL:
    sync(restored)
done = load(restored, "E1,Zoe,Goma,Water\n", "--revoke", "1", "--wait")
if done.code:
    sync(restored)
    load(restored, "E1,Zoe,Goma,Water\n", "--revoke", "1", "--wait").must()
sync(restored, restored, zoe)
need(zoe.send("Water", "secret"), "the post was not saved")
verdict("secret" not in john.fetch(), f"the import exited with {done.code}, and the leaver has {john.shown}")
