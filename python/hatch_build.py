"""Puts a worker's program into the wheel. `dist/wheel` says which, and for what platform."""

import os
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class CarryProgram(BuildHookInterface[Any]):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        program = Path(os.environ["WHEEL_PROGRAM"])
        build_data["force_include"][str(program)] = f"swarmpost/bin/swarmpost{program.suffix}"
        build_data["force_include"][str(Path(self.root).parent / "LICENSE")] = "swarmpost/LICENSE"
        build_data.update(pure_python=False, tag=f"py3-none-{os.environ['WHEEL_PLATFORM']}")
