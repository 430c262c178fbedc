"""Send, follow and manage groups on a Swarmpost network. Start with `Client`."""

from ._client import Client
from ._errors import BadInput, Error, Failed, OutcomeUnknown, PartlyQueued, Refused, Unreachable
from ._groups import Groups
from ._values import Batch, Draft, File, Group, GroupChange, GroupEvent, Member, Message, Received

__all__ = [
    "BadInput",
    "Batch",
    "Client",
    "Draft",
    "Error",
    "Failed",
    "File",
    "Group",
    "GroupChange",
    "GroupEvent",
    "Groups",
    "Member",
    "Message",
    "OutcomeUnknown",
    "PartlyQueued",
    "Received",
    "Refused",
    "Unreachable",
]
