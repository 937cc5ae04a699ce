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
        self._chunks: list[bytes] = []
        self._missing_bytes = 0  # Until the header or frame that starts in `_chunks` is complete.

    def parse_frames(self, data: bytes) -> list[bytes]:
        """Return the frames that `data` completes. After a `FormatError` the stream must be closed."""
        if self._chunks:
            self._chunks.append(data)
            self._missing_bytes -= len(data)
            if self._missing_bytes > 0:
                return []
            data = b"".join(self._chunks)
            self._chunks.clear()
        frames = []
        offset = 0
        while offset < len(data):
            start = end = offset + HEADER_SIZE_BYTES
            if start <= len(data):
                size_bytes = int.from_bytes(data[offset:start])
                if size_bytes > self._max_frame_bytes:
                    raise FormatError(f"frame has {size_bytes} bytes; the limit is {self._max_frame_bytes}")
                end += size_bytes
            if end > len(data):
                self._chunks.append(data[offset:])
                self._missing_bytes = end - len(data)
                break
            frames.append(data[start:end])
            offset = end
        return frames
