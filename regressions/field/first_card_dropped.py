"""A cards file whose first letter was missed in copying is refused, or its first card is mentioned. Promise: O18. Control: the last letter was missed."""

from local_network import CONTROL, NET, ROOT, run, up, verdict

up()
cards = [path.read_text().strip() for path in sorted(NET.glob("nodes/*/card"))]
text = "\n".join(cards)
(ROOT / "cards.txt").write_text(text[:-1] if CONTROL else text[1:])
result = run("network", "admit", ROOT / "cards.txt")
reported = len(result.out.splitlines())
verdict(
    result.code == 2 or reported == len(cards) or bool(result.err),
    f"exit {result.code}, with {reported} of {len(cards)} cards reported",
)
