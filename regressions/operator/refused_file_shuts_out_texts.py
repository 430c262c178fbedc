"""While disks are rationed, a file that is too large for its reader's share keeps no text from that reader.
Promises: docs/threat-model.md (a share "may be too small for files"), W8. Control: the text is for somebody else."""

import own_mounts  # noqa: F401

from fleet import say
from local_network import CONTROL, Worker, each, need, verdict
from small_disks import found_on, free, send_file

storage = found_on("200m")
sender, reader, other, colleague = each(lambda _: Worker(), range(4))
for _ in range(8):
    if (sent := send_file(sender, reader, 10 << 20, 20)).code:
        break
say(sent.err, [free(machine) for machine in storage])
need(sent.code == 0 or "disks are full" in sent.out + sent.err, f"a file's send exits {sent.code} for another reason")
# Other people's mail goes on, and makes each share smaller.
each(lambda _: send_file(worker := Worker(), worker, 300_000, 20), range(40), 4)
text = colleague("send", (other if CONTROL else reader).address, "help", "--urgent", "--wait", "--timeout", 20)
say(text.err)
need(text.code == 0 or "disks are full" in text.out + text.err, f"the text's send exits {text.code} for another reason")
verdict(text.code == 0, f"an urgent text exits {text.code}, with {min(map(free, storage))} MiB free on every disk")
