"""Turns a lasting read error into ordinary damage, for a file without which its node cannot start."""

import asyncio
import errno
import logging
import mmap

from egressgate.storage.interfaces import File

# A shorter error may be transient, and the same on every node that has a copy.
LASTING_ERROR_SECONDS = 600
_RETRY_INTERVAL_SECONDS = 2

logger = logging.getLogger(__name__)


async def clear_unreadable_pages(file: File, name: str, start_offset: int = 0) -> bool:
    """Wait until each page from `start_offset` is readable, and discard those that are not in time.

    Return whether any page was unreadable, or raise `OSError` if the whole device is. The caller must repair
    the damage from other nodes.
    """
    loop, size_bytes = asyncio.get_running_loop(), file.get_size_bytes()
    deadline = loop.time() + LASTING_ERROR_SECONDS
    page_offsets = range(start_offset - start_offset % mmap.PAGESIZE, size_bytes, mmap.PAGESIZE)
    if not (offsets := [each for each in page_offsets if _is_unreadable(file, each)]):
        return False
    logger.warning("the disk cannot read a part of %s; retrying for %d s", name, LASTING_ERROR_SECONDS)
    while offsets:
        file.read_with_zero_fill(offsets[0], 1)  # It raises if the fault is the device's.
        if loop.time() >= deadline:
            logger.error("discarding %d unreadable pages of %s", len(offsets), name)
            for offset in offsets:
                # The kernel reads a page before it changes a part of it.
                if offset + mmap.PAGESIZE > size_bytes:
                    file.truncate(offset)
                else:
                    file.overwrite(offset, bytes(mmap.PAGESIZE))
            await file.sync()
            break
        await asyncio.sleep(_RETRY_INTERVAL_SECONDS)
        offsets = [each for each in offsets if _is_unreadable(file, each)]
    return True


def _is_unreadable(file: File, offset: int) -> bool:
    try:
        file.read(offset, 1)
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        return True
    return False
