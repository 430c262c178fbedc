"""As `frozen_program_holds_its_home`, but the program may be caught inside a write. The control freezes nothing."""

import importlib

from local_network import verdict

importlib.import_module("frozen_program_holds_its_home")
verdict(False, "that script gave no verdict")
