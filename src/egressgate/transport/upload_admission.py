"""Decides when a server reads each request body with chunks.

A body that waits stays with its sender and in the kernel. So a burst of uploads takes bounded memory, no
body is refused, and each iteration of the event loop stays short enough for small requests to pass
(journal/shard-cost.md, journal/ingest-processes.md).
"""

import asyncio
import math
from collections import OrderedDict
from dataclasses import dataclass
from typing import Protocol

from egressgate.transport.timing import MAX_CALL_SECONDS, STALLED_UPLOAD_SECONDS

# An idle loop iterates at once, so this limits only a saturated one. A slow sender reserves nothing.
MAX_BYTES_PER_ITERATION = 256 * 2**10
# Of the complete bodies whose requests have no reply yet, as when the disk is the bottleneck.
MAX_UNANSWERED_BYTES = 16 * 2**20
# An upload that gains less in `STALLED_UPLOAD_SECONDS` loses its memory to those that wait for some.
MIN_PROGRESS_BYTES = 16 * 2**10
# So does one that gains less than this part of its size. At that rate, it would outlast its call.
MIN_PROGRESS_FRACTION = STALLED_UPLOAD_SECONDS / MAX_CALL_SECONDS


class Upload(Protocol):
    def resume_upload(self) -> None: ...

    def refuse_upload(self) -> None: ...


@dataclass(slots=True)
class _Body:
    size_bytes: int
    received_bytes: int = 0
    checked_bytes: float = -math.inf  # `received_bytes` at the last check for stalls, unless it waited since.
    is_reserved: bool = False  # Its missing bytes count as held, so it is never paused.
    is_complete: bool = False

    def is_stalled(self) -> bool:
        min_bytes = max(MIN_PROGRESS_BYTES, MIN_PROGRESS_FRACTION * self.size_bytes)
        return self.received_bytes - self.checked_bytes < min_bytes

    def count_held_bytes(self) -> int:
        return self.size_bytes if self.is_reserved else self.received_bytes


class UploadAdmission:
    """Bodies share half of `max_held_bytes` freely. Beyond that, each reserves its size, or is paused.

    Pausing all of them could leave none with the memory to finish. Reserving from the start would let slow
    senders exclude fast ones.
    """

    def __init__(self, max_held_bytes: int, max_unanswered_bytes: int | None = None) -> None:
        self.waiting: OrderedDict[Upload, None] = OrderedDict()  # For their first turn; oldest first.
        self.paused: OrderedDict[Upload, None] = OrderedDict()  # For a reservation; oldest first.
        self.answer_time = -math.inf  # Of the last complete body.
        self.progress_time = -math.inf  # The same, or when a body last completed or found the server idle.
        self._max_held_bytes = max_held_bytes
        self._max_unanswered_bytes = max_unanswered_bytes
        self._loop = asyncio.get_running_loop()
        self._bodies: dict[Upload, _Body] = {}
        self._held_bytes = self._unanswered_bytes = self._iteration_bytes = self._reservation_count = 0
        self._is_scheduled = False
        self._stall_timer: asyncio.Handle | None = None

    def __len__(self) -> int:
        return len(self._bodies)

    def admit_upload(self, upload: Upload, size_bytes: int) -> bool:
        """Return whether to read the body now. Otherwise `resume_upload` is called later."""
        if not self._bodies:
            self.progress_time = self._loop.time()
        self._bodies[upload] = _Body(size_bytes)
        if is_admitted := not self.waiting and self._has_capacity():
            self._iteration_bytes += size_bytes
        else:
            self.waiting[upload] = None
        self._schedule_iteration()
        return is_admitted

    def skip_wait(self, upload: Upload) -> None:
        """Admit `upload` before its turn. It may still be paused for memory."""
        del self.waiting[upload]
        upload.resume_upload()

    def record_received_bytes(self, upload: Upload, received_bytes: int) -> bool:
        """Return whether to read more of an admitted body now. Otherwise `resume_upload` is called later."""
        body = self._bodies[upload]
        if not body.is_reserved:
            self._held_bytes += received_bytes - body.received_bytes
        body.received_bytes = received_bytes
        if body.is_reserved or self._held_bytes <= self._max_held_bytes // 2:
            return True
        if not self.paused and self._reserve_memory(body):
            return True
        self.paused[upload] = None
        self._stall_timer = self._stall_timer or self._loop.call_soon(self._refuse_stalled_uploads)
        return False

    def record_complete_body(self, upload: Upload, size_bytes: int) -> None:
        self.remove_upload(upload)
        self._bodies[upload] = _Body(size_bytes, size_bytes, is_complete=True)
        self._held_bytes += size_bytes
        self._unanswered_bytes += size_bytes
        self.progress_time = self._loop.time()

    def remove_upload(self, upload: Upload) -> None:
        if (body := self._bodies.pop(upload, None)) is None:
            return
        self.waiting.pop(upload, None)
        self.paused.pop(upload, None)
        self._held_bytes -= body.count_held_bytes()
        self._reservation_count -= body.is_reserved
        if body.is_complete:
            self._unanswered_bytes -= body.size_bytes
            self.progress_time = self.answer_time = self._loop.time()
        if self.waiting or self.paused:
            self._schedule_iteration()

    def _reserve_memory(self, body: _Body) -> bool:
        """If no other body will free memory, one gets its reservation regardless."""
        missing_bytes = body.size_bytes - body.received_bytes
        is_blocked = not (self._reservation_count or self._unanswered_bytes)
        if is_blocked or self._held_bytes + missing_bytes <= self._max_held_bytes:
            body.is_reserved = True
            self._held_bytes += missing_bytes
            self._reservation_count += 1
        return body.is_reserved

    def _refuse_stalled_uploads(self) -> None:
        """The sender of such a body may have lost power, which closes no connection."""
        self._stall_timer = None
        for upload, body in list(self._bodies.items()):
            is_reading = not (body.is_complete or upload in self.waiting or upload in self.paused)
            if not (is_reading and self.paused):
                body.checked_bytes = -math.inf
            elif body.is_stalled():
                upload.refuse_upload()
            else:
                body.checked_bytes = body.received_bytes
        if self.paused:
            self._stall_timer = self._loop.call_later(STALLED_UPLOAD_SECONDS, self._refuse_stalled_uploads)

    def _has_capacity(self) -> bool:
        return (
            self._iteration_bytes < MAX_BYTES_PER_ITERATION
            and self._unanswered_bytes < (self._max_unanswered_bytes or MAX_UNANSWERED_BYTES)
            and not self.paused
        )

    def _schedule_iteration(self) -> None:
        if not self._is_scheduled:
            self._is_scheduled = True
            self._loop.call_soon(self._start_iteration)

    def _start_iteration(self) -> None:
        self._is_scheduled, self._iteration_bytes = False, 0
        while self.paused and self._reserve_memory(self._bodies[next(iter(self.paused))]):
            self.paused.popitem(last=False)[0].resume_upload()
        while self.waiting and self._has_capacity():
            upload, _ = self.waiting.popitem(last=False)
            self._iteration_bytes += self._bodies[upload].size_bytes
            self._schedule_iteration()
            upload.resume_upload()
