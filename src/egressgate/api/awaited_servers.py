"""Adds to the timeout of a command the witnesses and shards that the log's leader was waiting for."""

import asyncio
import contextlib

from egressgate.api import log
from egressgate.errors import ActionNeededError, EgressGateError, UnavailableError
from egressgate.transport.group_client import GroupClient
from egressgate.transport.rpc import Endpoint, Message, Reply

_QUERY_SECONDS = 1.0  # The query starts this long before the timeout, so that it does not extend that.


class AwaitedServersReply(log.Message, frozen=True, kw_only=True):
    description: str  # Each URL with its cause. It is empty if no request is overdue.


# Role owner on a gate, and operator on the model log. Leader only.
GET_AWAITED_SERVERS = Endpoint("/v1/awaited-servers", log.Empty, AwaitedServersReply)


async def call_log_endpoint(
    group: GroupClient, endpoint: Endpoint[Message, Reply], message: Message, timeout_seconds: float
) -> Reply:
    """Like `group.call`, with the leader's awaited servers in the error of a timeout."""
    descriptions: list[str] = []
    tasks: list[asyncio.Task[None]] = []

    async def fetch_description() -> None:
        with contextlib.suppress(EgressGateError):
            descriptions.append(
                (await group.call(GET_AWAITED_SERVERS, log.Empty(), _QUERY_SECONDS)).description
            )

    timer = asyncio.get_running_loop().call_later(
        max(timeout_seconds - _QUERY_SECONDS, _QUERY_SECONDS),
        lambda: tasks.append(asyncio.create_task(fetch_description())),
    )
    try:
        return await group.call(endpoint, message, timeout_seconds)
    except UnavailableError as error:
        if any(descriptions) and not isinstance(error, ActionNeededError):
            error.args = (f"{error}. The leader waits for {descriptions[0]}",)
        raise
    finally:
        timer.cancel()
        for task in tasks:
            task.cancel()
