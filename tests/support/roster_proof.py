"""Lets a test commit releases during an outage of the witnesses."""

from contextlib import AbstractContextManager
from unittest.mock import patch

from egressgate.releaser.sending.roster_confirmation import RosterConfirmation


def assume_fresh_proof() -> AbstractContextManager[object]:
    """In the block, a releaser behaves as if the outage had begun just after it obtained its proof."""
    return patch.object(RosterConfirmation, "is_valid", lambda _: True)
