"""Addresses of many people, each made by `init` in a home that is then thrown away."""

import shutil

from local_network import Worker, each


def addresses(count: int) -> list[str]:
    def one(_: int) -> str:
        worker = Worker()
        shutil.rmtree(worker.home.parent)
        return worker.address

    return each(one, range(count), 3)
