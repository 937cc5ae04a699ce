"""Checks the structure of Arrow arrays, which the kernel trusts, without judging their values."""

import pyarrow as pa

from egressgate.releaser.readers.nested_arrays import map_children
from egressgate.releaser.sums.keys import is_counted_time

_BINARY_TYPES = {
    pa.string(): pa.binary(),
    pa.large_string(): pa.large_binary(),
    pa.string_view(): pa.binary_view(),
}


def validate_structure(array: pa.Array) -> pa.Array:
    """Raise ArrowInvalid for an offset or dictionary index that is out of range, and return `array`.

    pyarrow's full validation also rejects invalid UTF-8 and a time or decimal that is out of range. One row
    could then fail the file.
    """
    _relax_types(array).validate(full=True)
    return array


def _relax_types(array: pa.Array) -> pa.Array:
    """Return an array with the same buffers, for which any bits are a valid value.

    One `view` of a nested array would give a child of the null type the wrong length.
    """
    data_type = array.type
    if isinstance(array, pa.ExtensionArray):
        return _relax_types(array.storage)
    if isinstance(array, pa.DictionaryArray):
        return pa.DictionaryArray.from_arrays(array.indices, _relax_types(array.dictionary), safe=False)
    if data_type.num_fields and not pa.types.is_union(data_type):
        array.validate()
        return map_children(array, lambda child, _: _relax_types(child))
    if pa.types.is_decimal(data_type) or is_counted_time(data_type):
        return array.view(pa.binary(data_type.byte_width))
    return array.view(_BINARY_TYPES[data_type]) if data_type in _BINARY_TYPES else array
