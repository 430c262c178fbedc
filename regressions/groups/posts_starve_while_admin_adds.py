"""On a healthy network a post is saved, also while an admin adds people one after another. Promises: G1, W5, W8.

Control: the admin adds them to another group.
"""

import threading
import time

from local_network import CONTROL, Worker, each, group, up, verdict
from teams import change

POSTERS = 6
up()
admin, *posters = each(lambda _: Worker(), range(1 + POSTERS))
group("team", admin, posters)
change(admin, "create", "other")
done, added = threading.Event(), []


def keep_adding() -> None:
    while not done.is_set():
        added.append(Worker().address)
        change(admin, "add", "other" if CONTROL else "team", added[-1])


def post(poster: Worker) -> tuple[int, float]:
    began = time.monotonic()
    return poster("send", "team", "help", "--urgent", "--wait").code, time.monotonic() - began


adding = threading.Thread(target=keep_adding, daemon=True)
adding.start()
time.sleep(4)
results = each(post, posters)
done.set()
adding.join()
unsaved, seconds = sum(code != 0 for code, _ in results), sorted(round(took, 1) for _, took in results)
verdict(
    not unsaved and seconds[-1] < 15,
    f"{unsaved} of {POSTERS} urgent posts not saved, after {seconds} s; {len(added)} people were added",
)
