"""Looks for padding steps that store less and show no more. See decisions/device/shorter-envelope.md.

Each line of the input is one text: its language, its class of length, its bytes, and its bytes after `Dictionary::pack`
(99999 if that fails). Run it as `python3 shorter-envelope-steps.py LENGTHS`.
"""
import collections, math, random, sys

LARGEST = 1024
TODAY = list(range(256, LARGEST + 1, 64))
# Around a packed text, without its length: to a person, and in a post.
AROUND = {"person": 157, "post": 127}

cells = collections.defaultdict(collections.Counter)
plain_texts = 0
for line in open(sys.argv[1]):
    language, lengths, plain, packed = line.split()
    plain_texts += int(packed) >= int(plain)
    words = min(int(plain), int(packed))
    for to, around in AROUND.items():
        cells[to, lengths, language][min(LARGEST, around + 1 + (words > 127) + words)] += 1
below = {cell: [sum(n for size, n in sizes.items() if size <= most) for most in range(LARGEST + 1)] for cell, sizes in cells.items()}


def judge(steps, cut=0):
    """Mean bytes and bits for each recipient and class, over the languages."""
    rows = collections.defaultdict(lambda: [0, 0])
    for (to, lengths, _), counts in below.items():
        ends = [counts[min(LARGEST, step + cut)] for step in steps]
        shares = [(end - start) / counts[-1] for start, end in zip([0] + ends, ends)]
        rows[to, lengths][0] += sum(share * step for share, step in zip(shares, steps)) / 7
        rows[to, lengths][1] -= sum(share * math.log2(share) for share in shares if share) / 7
    return rows


def show(name, rows):
    print(f"{name:28}", " | ".join(f"{to} {lengths} {size:.0f} {bits:.2f}" for (to, lengths), (size, bits) in sorted(rows.items())))


def mean(rows):
    return sum(size for size, _ in rows.values()) / len(rows)


def excess(rows):
    return max(bits - today[row][1] for row, (_, bits) in rows.items())


def grid(least, step):
    return list(range(least, LARGEST, step)) + [LARGEST]


today = judge(TODAY)
print("not shortened by packing:", plain_texts)
show("today", today)
for least, step in [(192, 64), (224, 64), (240, 64), (256, 48), (256, 32)]:
    show(f"steps of {step} from {least}", judge(grid(least, step)))
for cut in [3, 32]:
    show(f"{cut} bytes less, same steps", judge(TODAY, cut))
grids = {(least, step): judge(grid(least, step)) for least in range(160, 321, 4) for step in range(16, 129, 4)}
allowed = sorted((mean(rows), key) for key, rows in grids.items() if excess(rows) <= 1e-9)
print(len(grids), "even grids; best that show no more:", allowed[:3], "today", mean(today))

random.seed(1)
best, least = TODAY, mean(today)
for _ in range(20000):
    steps = set(best)
    for _ in range(random.randint(1, 4)):
        step, move = random.choice(best[:-1]), random.random()
        if move < 0.85:
            steps.discard(step)
        if move > 0.1:
            steps.add(min(LARGEST, step + random.randint(-40, 40)))
    rows = judge(sorted(steps))
    if excess(rows) <= 1e-9 and mean(rows) < least:
        best, least = sorted(steps), mean(rows)
print("uneven:", best, least)
show("uneven", judge(best))
