"""A request to the object store leaves no reference cycle."""

import asyncio
import gc
import weakref

from egressgate.shard.object_silence import SilenceDetector


class Reply:
    """Stands for the bytes of a read, which have no weak references."""


def test_reply_is_freed_without_a_garbage_collection():
    async def read_object():
        return Reply()

    async def is_reply_freed():
        detector = SilenceDetector("the store", "request", read_object)
        reference = weakref.ref(await asyncio.create_task(detector.run_request(read_object)))
        await asyncio.sleep(0)  # The loop drops its handle of this task's wake-up.
        return reference() is None

    gc.disable()
    try:
        assert asyncio.run(is_reply_freed())
    finally:
        gc.enable()
