"""Marks the methods that are episodes, so that they can be listed without a network."""

from collections.abc import Callable
from typing import TypeVar

Owner = TypeVar("Owner")
NAMES: list[str] = []


def episode(method: Callable[[Owner], None]) -> Callable[[Owner], None]:
    NAMES.append(method.__name__)
    return method


def episodes_of(owner: object) -> dict[str, Callable[[], None]]:
    return {name: getattr(owner, name) for name in NAMES if hasattr(owner, name)}
