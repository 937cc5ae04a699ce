"""Counts the first rows of a file without a plan, to tell an empty or tiny file from a copy."""

from collections.abc import Iterable

import pyarrow as pa
import pyarrow.parquet as pq

from egressgate.errors import InputError
from egressgate.releaser.parts.part_format import HEADER, is_tensor_part
from egressgate.releaser.parts.tensor_format import read_tensor_index
from egressgate.releaser.sources.outcome_file import OutcomeFile
from egressgate.releaser.stores.store import convert_file_errors

_BLOCK_SIZE_BYTES = 2**16


def count_rows(file: OutcomeFile, limit: int) -> int:
    """Return the number of rows, or any number from `limit` on. In a text file, each line is a row."""
    try:
        with file.open_stream() as source:
            match file.format:
                case "egsum" | "unknown":
                    return 0
                case "parquet":
                    return int(pq.read_metadata(source).num_rows)
                case "arrow":
                    return _count_arrow_rows(source, limit)
                case "egrows" | "egtable":
                    return _count_part_rows(file, limit)
                case "jsonl":
                    return _count_lines(source, limit)
                case "csv":
                    return max(0, _count_lines(source, limit + 1) - 1)
    except (OSError, EOFError, pa.ArrowException) as error:
        raise InputError(f"{file.path}: unreadable {file.format} file ({type(error).__name__})") from None


def _count_part_rows(file: OutcomeFile, limit: int) -> int:
    if is_tensor_part(header := file.read_range(0, HEADER.size)):
        with convert_file_errors(file.path):
            offset = read_tensor_index(file.read_range, file.size_bytes).column_range.start
        header = file.read_range(offset, offset + HEADER.size)
    _, _, is_last, _, row_count, *_ = HEADER.unpack(bytes(header).ljust(HEADER.size))
    return int(row_count) if is_last else limit


def read_arrow_batches(source: pa.NativeFile) -> Iterable[pa.RecordBatch]:
    is_file_format = source.read(4) == b"ARRO"
    source.seek(0)
    reader = pa.ipc.open_file(source) if is_file_format else pa.ipc.open_stream(source)
    return map(reader.get_batch, range(reader.num_record_batches)) if is_file_format else iter(reader)


def _count_arrow_rows(source: pa.NativeFile, limit: int) -> int:
    row_count = 0
    for batch in read_arrow_batches(source):
        if (row_count := row_count + batch.num_rows) >= limit:
            break
    return row_count


def _count_lines(source: pa.NativeFile, limit: int) -> int:
    line_count, last_line = 0, b""
    while line_count < limit and (block := source.read(_BLOCK_SIZE_BYTES)):
        *lines, last_line = map(bytes.strip, (last_line[:1] + block).replace(b"\r", b"\n").split(b"\n"))
        line_count += sum(map(bool, lines))
    return line_count + bool(last_line)
