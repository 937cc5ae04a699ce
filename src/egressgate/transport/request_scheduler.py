"""Decides when the handler of each complete request starts, and what its client hears until then.

A request waits in the queue for as long as its client does, and gets heartbeats meanwhile, so that a burst
causes no further upload or connection. The client's connection may be in this process or in a worker.
"""

import asyncio
import enum
from typing import Protocol

from msgspec.structs import replace

from egressgate.transport.deferred_response import HeartbeatTimer, QueuedResponses
from egressgate.transport.error_body import encode_exception
from egressgate.transport.interfaces import Request, Response
from egressgate.transport.request_queue import MIN_BATCH_SIZE, RequestQueue

# A request gets its first heartbeat after this time, or at once if its backlog usually takes longer.
HEARTBEAT_DELAY_SECONDS = 0.05
USUAL_SERVICE_SECONDS = 0.001
# A client that reads no heartbeats would time out, so its request is refused instead of waiting longer.
MAX_SILENT_WAIT_SECONDS = 1.5
MAX_SILENT_BACKLOG = 500


class RequestHandler(Protocol):
    """The part of `Service` and of `Router` that a server uses."""

    def get_max_request_bytes(self, request: Request) -> int: ...

    async def handle_request(self, request: Request) -> Response: ...


class BusyPolicy(enum.IntEnum):
    """What happens to a request if the server is busy."""

    QUEUE = 0
    START = 1  # It has had its turn, in an `UploadAdmission`.
    REFUSE = 2


class Responder(Protocol):
    """The client's end of a request. It gets exactly one call of these methods."""

    def send_response(self, response: Response) -> None: ...

    def refuse_request(self) -> None:
        """Report that the handler never started, because of overload or because the client has left."""


class Submission(Protocol):
    def handle_disconnect(self) -> None:
        """Drop the request if it is queued. A started handler keeps running."""


class Dispatcher(Protocol):
    """Where a server sends complete requests."""

    def get_max_request_bytes(self, request: Request) -> int: ...

    def submit_request(self, request: Request, responder: Responder, policy: BusyPolicy) -> Submission: ...


class RequestScheduler:
    """The `Dispatcher` for a handler in this process."""

    def __init__(self, handler: RequestHandler, max_active_requests: int) -> None:
        self.handler = handler
        self.max_active_requests = max_active_requests
        self.loop = asyncio.get_running_loop()
        self.tasks: dict[_ScheduledRequest, asyncio.Task[None]] = {}
        self.queue = RequestQueue()
        self.queued_responses = QueuedResponses()

    def get_max_request_bytes(self, request: Request) -> int:
        return self.handler.get_max_request_bytes(request)

    def submit_request(self, request: Request, responder: Responder, policy: BusyPolicy) -> Submission:
        scheduled = _ScheduledRequest(self, request, responder)
        if policy is BusyPolicy.START:
            scheduled.create_task()
        elif len(self.tasks) < MIN_BATCH_SIZE and not self.queue:
            scheduled.start_handler()
        elif policy is BusyPolicy.REFUSE:
            scheduled.refuse_request()
        else:
            scheduled.enqueue_request()
        return scheduled

    def cancel_handlers(self) -> None:
        for task in self.tasks.values():
            task.cancel()


class _ScheduledRequest:
    def __init__(self, scheduler: RequestScheduler, request: Request, responder: Responder) -> None:
        self._scheduler = scheduler
        self._request = request  # It has its body only while it is queued.
        self._responder = responder
        self._is_queued = False
        self._timer: asyncio.TimerHandle | None = None
        self._heartbeats: HeartbeatTimer | None = None

    def enqueue_request(self) -> None:
        loop = self._scheduler.loop
        backlog = self._scheduler.queue.add_request(self, len(self._request.body))
        self._is_queued = True
        if self._request.send_heartbeat is None:
            if backlog > MAX_SILENT_BACKLOG:
                self.refuse_request()
            else:
                self._timer = loop.call_later(MAX_SILENT_WAIT_SECONDS, self.refuse_request)
        elif backlog * USUAL_SERVICE_SECONDS > HEARTBEAT_DELAY_SECONDS:
            self._start_heartbeats()
        else:
            self._timer = loop.call_later(HEARTBEAT_DELAY_SECONDS, self._start_heartbeats)

    def start_handler(self) -> None:
        if len(self._scheduler.tasks) >= self._scheduler.max_active_requests:
            self.refuse_request()
        else:
            self.create_task()

    def create_task(self) -> None:
        if self._heartbeats is not None:
            self._scheduler.queued_responses.remove_response(self._heartbeats)
        self._scheduler.tasks[self] = self._scheduler.loop.create_task(self._serve(self._take_request()))

    def refuse_request(self) -> None:
        self._scheduler.queue.remove_request(self)
        self._take_request()
        self._stop_heartbeats()
        self._responder.refuse_request()

    def handle_disconnect(self) -> None:
        if self._heartbeats is not None:
            self._heartbeats.handle_disconnect()
            self._heartbeats = None
        if self._is_queued:
            self.refuse_request()

    def _take_request(self) -> Request:
        if self._timer is not None:
            self._timer.cancel()
        self._is_queued = False
        request, self._request = self._request, replace(self._request, body=b"")
        return request

    def _start_heartbeats(self) -> None:
        if (send_heartbeat := self._request.send_heartbeat) is not None:
            self._heartbeats = HeartbeatTimer(self._scheduler.queued_responses, send_heartbeat)

    def _stop_heartbeats(self) -> None:
        if self._heartbeats is not None:
            self._heartbeats.stop_heartbeats()
            self._heartbeats = None

    async def _serve(self, request: Request) -> None:
        try:
            self._responder.send_response(await self._scheduler.handler.handle_request(request))
        except Exception as error:
            self._responder.send_response(encode_exception(error))
        finally:
            self._stop_heartbeats()
            del self._scheduler.tasks[self]
