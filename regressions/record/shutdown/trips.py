"""A courier's trips between camp and town, on which the files meet every mishap in turn."""

import itertools
import shutil
import time

from cluster import now
from owner import crash
from users import MARKER

MISHAPS = [
    "lost going",
    "twice",
    "cut",
    "two drivers",
    "late",
    "link returns",
    "altered",
    "lost returning",
    "another's",
]


class Trips:
    def __init__(self, root, draw, campers, drivers, secrets):
        self.root, self.draw, self.campers, self.drivers = root, draw, campers, drivers
        self.secrets, self.numbers, self.late = [MARKER, *secrets], itertools.count(), []
        self.mishaps = itertools.chain.from_iterable(draw.sample(MISHAPS, len(MISHAPS)) for _ in itertools.count())

    def carry(self, driver, files, folder, is_killed=False):
        words = ["courier", "carry", *files, "--out", folder]
        with driver.lock:
            if is_killed:
                carrying = driver.start(*words)
                time.sleep(self.draw.uniform(0.2, 1))
                crash(driver.home, carrying.pid)
                carrying.communicate()
            driver(*words)

    def open(self, camper, file, mishap, **fields):
        with camper.lock:
            camper.take("courier", "open", file, mishap=mishap, **fields)

    def spoil(self, file, mishap):
        data = bytearray(file.read_bytes())
        # Half of a file is replies that are only padding, so damage near its start is what costs mail.
        place = self.draw.randrange(len(data) // self.draw.choice([1, 4, 16]))
        data[place] ^= 1
        spoilt = file.with_suffix(".spoilt")
        spoilt.write_bytes(data[:place] if mishap == "cut" else data)
        return spoilt

    def make(self, is_smooth=False):
        number, began = next(self.numbers), now()
        folder = self.root / f"trip{number}"
        (folder / "out").mkdir(parents=True)
        fates = {camper: None if is_smooth else next(self.mishaps) for camper in self.campers}
        files = {camper: folder / "out" / str(place) for place, camper in enumerate(self.campers)}
        for camper, file in files.items():
            with camper.lock:
                camper.must("courier", "pack", file, *([] if is_smooth else ["--size", 2]))
        first, second = self.draw.sample(self.drivers, 2)
        taken = [file for camper, file in files.items() if fates[camper] != "lost going"]
        self.carry(first, taken, folder / "in", is_killed=not is_smooth and number % 2 == 1)
        late, self.late = self.late, []
        for camper, mishap in fates.items():
            file = folder / "in" / files[camper].name
            if mishap == "link returns":
                camper.regain_link()
                with camper.lock:
                    camper.read()
            if mishap == "two drivers":
                self.carry(second, [files[camper]], folder / "second")
                self.open(camper, folder / "second" / file.name, mishap)
            if mishap in ("cut", "altered"):
                self.open(camper, self.spoil(file, mishap), mishap)
            elif mishap == "another's":
                self.open(
                    camper, next(it for it in (folder / "in").iterdir() if it.name.isdigit() and it != file), mishap
                )
            elif mishap == "late":
                self.late.append((camper, shutil.copy(file, self.root / f"late{number}")))
            elif mishap not in ("lost going", "lost returning"):
                for _ in range(1 + (mishap == "twice")):
                    self.open(camper, file, mishap, left_at=began if is_smooth else None)
            if mishap == "link returns":
                camper.lose_link()
        for camper, file in late:
            self.open(camper, file, "late")
        data = b"".join(path.read_bytes() for path in folder.rglob("*") if path.is_file())
        leaks = [secret for secret in self.secrets if secret.encode() in data]
        first.note("trip", began, mishaps=list(fates.values()), leaks=leaks)
        shutil.rmtree(folder)
