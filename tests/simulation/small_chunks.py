"""Shrinks the limits of payload files, so that the simulators' small plans have files of several chunks."""

import contextlib
import sys
from collections.abc import Iterator
from unittest.mock import patch

CHUNK_SIZE_BYTES = 12  # The 32 bytes of the query `update` are three chunks, and the last one is short.
_VALUES = {
    "CHUNK_SIZE_BYTES": CHUNK_SIZE_BYTES,
    "MAX_INLINE_PAYLOAD_BYTES": 16,
    "MAX_UNCHUNKED_BYTES": 16,
}


@contextlib.contextmanager
def use_small_chunks() -> Iterator[None]:
    """Patch each constant in every loaded module of the product that has imported it."""
    with contextlib.ExitStack() as stack:
        for module_name, module in list(sys.modules.items()):
            for name in _VALUES.keys() & vars(module) if module_name.startswith("egressgate.") else ():
                stack.enter_context(patch.object(module, name, _VALUES[name]))
        yield
