"""A worker whose call for help is withheld from a revoked caller."""

from linked_kit import linked, settle
from local_network import Worker
from office import office, sync


def withholding() -> tuple[Worker, Worker, Worker, Worker]:
    """The registrar, the revoked lead, the laptop that asked for help, and its phone. Both callers were first told "safe"."""
    registrar, lead, laptop = office("E1,Lead,Goma,Water\nE2,Worker,Goma,Water\n")
    sync(registrar, lead, laptop)
    phone = linked(laptop)
    lead("group", "create", "convoy", "Worker", "--wait").must()
    for caller, team in (lead, "convoy"), (registrar, "all-staff"):
        caller("roll-call", "start", team, "Are you safe?", "--wait").must()
        settle(laptop, phone)
    laptop("roll-call", "safe", "--wait").must()
    registrar("staff", "revoke", "E1", "--wait").must()
    settle(laptop, phone)
    laptop("roll-call", "need-help", 2, "--wait").must()
    settle(laptop, phone)
    return registrar, lead, laptop, phone
