"""Dispatches the calls between a log's replicas. Each is a MessagePack array that starts with its tag."""

import functools
import operator
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import msgspec

from egressgate.errors import UpgradeNeededError

CallMessage = TypeVar("CallMessage", bound=msgspec.Struct)


class CallDispatcher:
    def __init__(self) -> None:
        self._handlers: dict[type, Callable[[int, Any], Awaitable[bytes]]] = {}

    def add_handler(
        self, message_type: type[CallMessage], handler: Callable[[int, CallMessage], Awaitable[bytes]]
    ) -> None:
        """Answer calls of the tagged `message_type`. `handler` also gets the sender's member ID."""
        self._handlers[message_type] = handler
        union_type = functools.reduce(operator.or_, self._handlers)
        self._decoder: msgspec.msgpack.Decoder[Any] = msgspec.msgpack.Decoder(union_type)

    async def handle_call(self, sender_id: int, data: bytes) -> bytes:
        try:
            message = self._decoder.decode(data)
        except msgspec.DecodeError:
            raise UpgradeNeededError(f"upgrade needed: unknown request from member {sender_id}") from None
        return await self._handlers[type(message)](sender_id, message)
