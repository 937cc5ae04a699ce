"""Process-wide settings for the commands that read rows. The Python API leaves them to its caller."""

import sys

from egressgate.node.core_dumps import disable_core_dumps
from egressgate.node.imports import import_frozen_module


def prepare_process(module_name: str = "egressgate.releaser.client") -> None:
    """Disable core dumps, and import `module_name` as cheaply as possible."""
    disable_core_dumps()
    # pyarrow imports numpy if it can, which takes 50 ms and starts a thread for each core. Nothing uses it.
    sys.modules.setdefault("numpy", None)  # type: ignore[arg-type]
    import_frozen_module(module_name)
