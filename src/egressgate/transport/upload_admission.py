"""Decides when a server reads each request body with chunks.

A body that waits stays with its sender and in the kernel. So a burst of uploads takes bounded memory, and
each iteration of the event loop stays short enough for small requests to pass (journal/shard-cost.md).
"""

import asyncio
from collections import OrderedDict
from typing import Protocol

# An idle loop iterates at once, so this limits only a saturated one. A slow sender reserves nothing.
MAX_BYTES_PER_ITERATION = 256 * 2**10
# Of the complete bodies whose requests have no reply yet, as when the disk is the bottleneck.
MAX_UNANSWERED_BYTES = 16 * 2**20


class WaitingUpload(Protocol):
    def resume_upload(self) -> None: ...


class UploadAdmission:
    def __init__(self) -> None:
        self.waiting: OrderedDict[WaitingUpload, int] = OrderedDict()  # With their sizes, oldest first.
        self._loop = asyncio.get_running_loop()
        self._unanswered: dict[WaitingUpload, int] = {}
        self._unanswered_bytes = self._iteration_bytes = 0
        self._is_scheduled = False

    def admit_upload(self, upload: WaitingUpload, size_bytes: int) -> bool:
        """Return whether to read the body now. Otherwise `resume_upload` is called later."""
        if is_admitted := not self.waiting and self._has_capacity():
            self._iteration_bytes += size_bytes
        else:
            self.waiting[upload] = size_bytes
        self._schedule_iteration()
        return is_admitted

    def record_complete_body(self, upload: WaitingUpload, size_bytes: int) -> None:
        self._unanswered[upload] = size_bytes
        self._unanswered_bytes += size_bytes

    def remove_upload(self, upload: WaitingUpload) -> None:
        self.waiting.pop(upload, None)
        self._unanswered_bytes -= self._unanswered.pop(upload, 0)
        if self.waiting:
            self._schedule_iteration()

    def _has_capacity(self) -> bool:
        return (
            self._iteration_bytes < MAX_BYTES_PER_ITERATION and self._unanswered_bytes < MAX_UNANSWERED_BYTES
        )

    def _schedule_iteration(self) -> None:
        if not self._is_scheduled:
            self._is_scheduled = True
            self._loop.call_soon(self._start_iteration)

    def _start_iteration(self) -> None:
        self._is_scheduled, self._iteration_bytes = False, 0
        while self.waiting and self._has_capacity():
            upload, size_bytes = self.waiting.popitem(last=False)
            self._iteration_bytes += size_bytes
            self._schedule_iteration()
            upload.resume_upload()
