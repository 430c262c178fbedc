"""Mail that was saved after its sender's revocation bears no name and is not urgent (E6), by courier too (CO13).

Two drivers carry one file, and somebody is revoked between their trips. The second's copy has the revocation and a text
from the revoked device. The worker opens both, in order. Control: only the second's copy is opened.
"""

from camp import pack, take
from local_network import CONTROL, ROOT, up, verdict
from office import office, sync

up()
registrar, boss, worker = office("E1,Boss,Goma,Water\nE2,Reader,Goma,Water\n")
sync(registrar, boss, worker)
packed = pack(worker, "--size", 2)
registrar("courier", "carry", packed, "--out", ROOT / "early").must()
registrar("staff", "revoke", "E1", "--wait").must()
boss("send", worker.address, "Come to the bridge tonight", "--urgent", "--wait").must()
registrar("courier", "carry", packed, "--out", ROOT / "late").must()

if not CONTROL:
    take(worker, ROOT / "early" / packed.name)
lines = take(worker, ROOT / "late" / packed.name).lines("message")
seen = [{key: line[key] for key in ("from_name", "doubt", "urgent")} for line in lines]
verdict(all(it["doubt"] and not it["urgent"] for it in seen), f"the revoked device's text was shown as {seen}")
