"""One exception for each cause that the program names. None is a kind of another."""

from ._values import Batch


class Error(Exception):
    """Anything that this package raises."""

    id: str | None = None
    """From `send`: the ID under which it is safe to send the message again."""
    batch: Batch | None = None
    """From `send_many`: how far it came, if the program lived to say."""


class Failed(Error):
    """A file, the disk or the passphrase, for example. It does not say that a message was left unqueued."""


class BadInput(Error):
    """Nothing was changed."""


class Refused(Error):
    """Certainly not stored or carried out. A message stays in the outbox, and is tried again."""


class OutcomeUnknown(Error):
    """It may have been stored, or may yet be. Sending again under the same ID is safe."""


class Unreachable(Error):
    """The network did not answer in time."""


class PartlyQueued(Error):
    """The drafts in `batch.bad` were not queued. All the others went as was asked."""
