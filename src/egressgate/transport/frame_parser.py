"""Length-prefixed frames: a 4-byte big-endian size, then that many bytes."""

from egressgate.errors import FormatError

HEADER_SIZE_BYTES = 4
MAX_FRAME_BYTES = 65 << 20


def encode_frame_header(frame: bytes) -> bytes:
    if len(frame) > MAX_FRAME_BYTES:
        raise ValueError(f"frame has {len(frame)} bytes; the limit is {MAX_FRAME_BYTES}")
    return len(frame).to_bytes(HEADER_SIZE_BYTES)


def encode_frame(frame: bytes) -> bytes:
    return encode_frame_header(frame) + frame


class FrameParser:
    """Splits a byte stream into frames, in time linear in its length however it is chunked."""

    def __init__(self, max_frame_bytes: int = MAX_FRAME_BYTES) -> None:
        self._max_frame_bytes = max_frame_bytes
        self._partial_header = b""
        self._parts: list[bytes] = []  # Of the incomplete frame.
        self._missing_bytes = 0  # Of that frame.

    def parse_frames(self, data: bytes) -> list[bytes]:
        """Return the frames that `data` completes. After a `FormatError` the stream must be closed."""
        frames, offset = [], self._missing_bytes
        if offset:
            self._parts.append(data[:offset])
            self._missing_bytes = max(offset - len(data), 0)
            if self._missing_bytes:
                return []
            frames.append(b"".join(self._parts))
            self._parts.clear()
        elif self._partial_header:
            data, self._partial_header = self._partial_header + data, b""
        while (start := offset + HEADER_SIZE_BYTES) <= len(data):
            size_bytes = int.from_bytes(data[offset:start])
            if size_bytes > self._max_frame_bytes:
                raise FormatError(f"frame has {size_bytes} bytes; the limit is {self._max_frame_bytes}")
            if (offset := start + size_bytes) > len(data):
                self._parts.append(data[start:])
                self._missing_bytes = offset - len(data)
            else:
                frames.append(data[start:offset])
        self._partial_header = data[offset:]
        return frames
