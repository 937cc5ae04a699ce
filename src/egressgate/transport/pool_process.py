"""A child of `transport.process_pool`, and the format of its pipes. Its arguments name the functions.

Each frame is a length and a MessagePack list. A request has a function index and the arguments for each call.
Its reply has, for each call, a list of the one result, or nil if the call raised.
"""

import pkgutil
import signal
import sys
import typing
from collections.abc import Callable, Sequence
from typing import Any, BinaryIO

import msgspec

from egressgate.errors import EgressGateError

LENGTH_SIZE_BYTES = 4

_decode_calls = msgspec.msgpack.Decoder(list[tuple[int, msgspec.Raw]]).decode


class TypedFunction:
    """A module-level function whose annotations say how its arguments and its result are decoded."""

    def __init__(self, function: Callable[..., Any]) -> None:
        types = typing.get_type_hints(function, include_extras=True)
        self.function = function
        self.name = f"{function.__module__}:{function.__qualname__}"
        self.decode_result = msgspec.msgpack.Decoder(tuple[types.pop("return")] | None).decode  # type: ignore[misc]
        self._decode_arguments = msgspec.msgpack.Decoder(tuple[*types.values()]).decode  # type: ignore[misc]

    def run_call(self, encoded_arguments: msgspec.Raw) -> tuple[Any] | None:
        try:
            return (self.function(*self._decode_arguments(encoded_arguments)),)
        except EgressGateError:
            return None


def encode_frame(items: Sequence[object]) -> bytes:
    body = msgspec.msgpack.encode(items)
    return len(body).to_bytes(LENGTH_SIZE_BYTES) + body


def serve_calls(functions: Sequence[TypedFunction], source: BinaryIO, target: BinaryIO) -> None:
    """Answer each request until `source` ends."""
    while size_bytes := int.from_bytes(source.read(LENGTH_SIZE_BYTES)):
        if len(body := source.read(size_bytes)) < size_bytes:
            return
        results = [functions[index].run_call(arguments) for index, arguments in _decode_calls(body)]
        target.write(encode_frame(results))
        target.flush()


if __name__ == "__main__":
    # End silently with the parent, whether a terminal interrupts both or the parent is killed.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    typed_functions = [TypedFunction(pkgutil.resolve_name(name)) for name in sys.argv[1:]]
    serve_calls(typed_functions, sys.stdin.buffer, sys.stdout.buffer)
