"""Send, follow and manage groups on a Swarmpost network. Start with `Client`."""

from ._client import Client
from ._errors import BadInput, Error, Failed, OutcomeUnknown, PartlyQueued, Refused, Unreachable
from ._groups import Groups
from ._roll_calls import RollCalls
from ._values import (
    Answer,
    Batch,
    Board,
    BoardEntry,
    Draft,
    File,
    Group,
    GroupChange,
    GroupEvent,
    Member,
    Message,
    OrderVersion,
    Quote,
    Received,
    Revised,
    RollCall,
)

__all__ = [
    "Answer",
    "BadInput",
    "Batch",
    "Board",
    "BoardEntry",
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
    "OrderVersion",
    "OutcomeUnknown",
    "PartlyQueued",
    "Quote",
    "Received",
    "Refused",
    "Revised",
    "RollCall",
    "RollCalls",
    "Unreachable",
]
