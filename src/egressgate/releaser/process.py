"""Process-wide settings for the commands that read rows. The Python API leaves them to its caller."""

import sys

from egressgate.node.core_dumps import disable_core_dumps
from egressgate.node.imports import import_frozen_module


def prepare_process() -> None:
    """Disable core dumps, and import the release client as cheaply as possible."""
    disable_core_dumps()
    # pyarrow imports numpy if it can, which takes 50 ms and starts a thread for each core. Nothing uses it.
    sys.modules.setdefault("numpy", None)  # type: ignore[arg-type]
    import_frozen_module("egressgate.releaser.client")
