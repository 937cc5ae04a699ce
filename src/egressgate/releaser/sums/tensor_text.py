"""Rewrites a JSON object of named tensors as the flat list that the number parser reads."""

import msgspec
import pyarrow as pa

from egressgate.privacy.plan import Query
from egressgate.releaser._kernel import count_byte
from egressgate.releaser.sums.rows import view_texts

_DECODER = msgspec.json.Decoder(dict[str, msgspec.Raw])
_NON_STRUCTURAL_BYTES = bytes(set(range(256)) - set(b"[,]"))


def flatten_tensor_texts(cells: pa.Array, query: Query) -> pa.Array:
    """An object with other names or shapes than `query.tensors` becomes a list of a wrong length."""
    if not count_byte(view_texts(cells).elements, b"{"):
        return cells
    import pyarrow.compute as pc  # It takes 30 ms to import, and typed files do not need it.

    if not pc.starts_with(cells, "{").true_count:
        return cells
    structures = {name: _build_structure(shape) for name, shape in (query.tensors or {}).items()}
    wrong_list = b"[0]" if query.size > 1 else b"[0,0]"
    texts = [
        cell and _flatten_object(cell, structures, wrong_list)
        for cell in cells.cast(pa.large_binary()).to_pylist()
    ]
    return pa.array(texts, pa.large_binary()).view(pa.large_string())


def _build_structure(shape: tuple[int, ...]) -> bytes:
    """Return the brackets and commas of nested lists with `shape`."""
    return b"[%b]" % b",".join([_build_structure(shape[1:])] * shape[0]) if shape else b""


def _flatten_object(text: bytes, structures: dict[str, bytes], wrong_list: bytes) -> bytes:
    try:
        tensors = {name: bytes(value) for name, value in _DECODER.decode(text).items()}
    except (msgspec.DecodeError, UnicodeError, RecursionError):
        return text
    if {name: value.translate(None, _NON_STRUCTURAL_BYTES) for name, value in tensors.items()} != structures:
        return wrong_list
    return b"[%b]" % b",".join(tensors[name].translate(None, b"[]") for name in structures)
