"""The framing of Arrow IPC: the schema, and the messages of a file or a stream in the order of their use."""

import struct
from collections.abc import Iterator
from typing import NamedTuple

import pyarrow as pa

from egressgate.errors import InputError
from egressgate.releaser.readers.arrow_schema import (
    CONTINUATION_MARKER,
    FILE_MAGIC,
    FOOTER_SCHEMA,
    MESSAGE_HEADER,
    SCHEMA_FIELDS,
    read_footer_schema,
    read_message_schema,
)
from egressgate.releaser.readers.base import DamagedFileError
from egressgate.releaser.readers.flatbuffers import FlatBufferTable

# Field indexes and union members of Arrow's File.fbs, Message.fbs and Schema.fbs.
_FOOTER_DICTIONARIES, _FOOTER_BATCHES, _SCHEMA_ENDIANNESS = 2, 3, 0
_MESSAGE_VERSION, _MESSAGE_KIND, _MESSAGE_BODY_SIZE, _MESSAGE_CUSTOM_METADATA = 0, 1, 3, 4
_DICTIONARY_KIND, _BATCH_KIND, _VERSION_4, _VERSION_5 = 2, 3, 3, 4
_BLOCK_CODES = "<qi4xq"  # The offset of a message, and the sizes of its metadata and its body.
_TRAILER = struct.Struct("<I6s")  # The size of the footer, and the magic.


class FileRange(NamedTuple):
    source: pa.NativeFile
    start: int
    size_bytes: int

    def select_range(self, start: int, size_bytes: int) -> "FileRange":
        if not 0 <= start <= start + size_bytes <= self.size_bytes:
            raise DamagedFileError("it is truncated, damaged or in another format")
        return FileRange(self.source, self.start + start, size_bytes)

    def open_stream(self) -> pa.NativeFile:
        return self.source.get_stream(self.start, self.size_bytes)

    def read_buffer(self) -> pa.Buffer:
        return read_exactly(self.open_stream(), self.size_bytes)

    def read_bytes(self, start: int, size_bytes: int) -> bytes:
        return bytes(self.select_range(start, size_bytes).read_buffer())

    def load_content(self) -> "FileRange":
        return FileRange(pa.BufferReader(self.read_buffer()), 0, self.size_bytes)


class IpcMessage(NamedTuple):
    is_dictionary: bool
    header: FlatBufferTable  # A DictionaryBatch or a RecordBatch.
    body: FileRange


def read_exactly(stream: pa.NativeFile, size_bytes: int) -> pa.Buffer:
    if (buffer := stream.read_buffer(size_bytes)).size != size_bytes:
        raise DamagedFileError("it is truncated, or a buffer is shorter than its stated size")
    return buffer


def read_messages(content: FileRange) -> tuple[pa.Schema, list[FlatBufferTable], bool, Iterator[IpcMessage]]:
    """Return the schema, its Field tables, whether the buffers are big-endian, and the other messages."""
    if content.read_bytes(0, len(FILE_MAGIC)) == FILE_MAGIC:
        footer_end = content.size_bytes - _TRAILER.size
        size_bytes, magic = _TRAILER.unpack(content.read_bytes(footer_end, _TRAILER.size))
        if magic != FILE_MAGIC:
            raise DamagedFileError("it has no footer; it is truncated, or its writer was not closed")
        footer = content.read_bytes(footer_end - size_bytes, size_bytes)
        schema, schema_table = read_footer_schema(footer), FlatBufferTable(footer).read_table(FOOTER_SCHEMA)
        messages = _iterate_blocks(content, FlatBufferTable(footer))
    else:
        metadata, offset = read_metadata(content, 0)
        schema, schema_table = (
            read_message_schema(metadata),
            FlatBufferTable(metadata).read_table(MESSAGE_HEADER),
        )
        messages = _iterate_stream(content, offset)
    is_big_endian = bool(schema_table.read_integer(_SCHEMA_ENDIANNESS, "<h"))
    return schema, schema_table.read_tables(SCHEMA_FIELDS), is_big_endian, messages


def _iterate_blocks(content: FileRange, footer: FlatBufferTable) -> Iterator[IpcMessage]:
    for index in (_FOOTER_DICTIONARIES, _FOOTER_BATCHES):
        for offset, metadata_size_bytes, body_size_bytes in footer.read_structs(index, _BLOCK_CODES):
            metadata, body_start = read_metadata(content, offset)
            message = _parse_message(content, metadata, body_start)
            expected = (index == _FOOTER_DICTIONARIES, offset + metadata_size_bytes, body_size_bytes)
            if (message.is_dictionary, body_start, message.body.size_bytes) != expected:
                raise DamagedFileError("a message differs from its entry in the footer")
            yield message


def _iterate_stream(content: FileRange, offset: int) -> Iterator[IpcMessage]:
    """Unlike pyarrow, refuse a stream that was cut between two batches, or has data after its end."""
    while offset + 8 <= content.size_bytes:
        metadata, offset = read_metadata(content, offset)
        if not metadata:
            if offset != content.size_bytes:
                raise InputError(
                    "there is more data after the end of the Arrow stream; put each stream in its own file"
                )
            return
        yield (message := _parse_message(content, metadata, offset))
        offset += message.body.size_bytes
    raise InputError("the Arrow stream has no end marker; it is truncated, or its writer was not closed")


def read_metadata(content: FileRange, offset: int) -> tuple[bytes, int]:
    """Return a Message table, which is empty at the end of a stream, and the offset that follows it."""
    prefix = content.read_bytes(offset, 8)
    prefix = prefix if prefix.startswith(CONTINUATION_MARKER) else prefix[:4]  # The legacy format has none.
    start, size_bytes = offset + len(prefix), int.from_bytes(prefix[-4:], "little")
    return content.read_bytes(start, size_bytes), start + size_bytes


def _parse_message(content: FileRange, metadata: bytes, body_start: int) -> IpcMessage:
    table = FlatBufferTable(metadata)
    version, kind = table.read_integer(_MESSAGE_VERSION, "<h"), table.read_integer(_MESSAGE_KIND, "B")
    # Version 4 declared its compression in custom metadata.
    is_supported = version == _VERSION_5 or (
        version == _VERSION_4 and not table.read_tables(_MESSAGE_CUSTOM_METADATA)
    )
    if not is_supported or kind not in (_DICTIONARY_KIND, _BATCH_KIND):
        raise DamagedFileError("a message has an unsupported version or type")
    body = content.select_range(body_start, table.read_integer(_MESSAGE_BODY_SIZE, "<q"))
    return IpcMessage(kind == _DICTIONARY_KIND, table.read_table(MESSAGE_HEADER), body)
