"""Checks the structure of Arrow arrays, which the kernel trusts, without judging their values."""

import pyarrow as pa

from egressgate.releaser.sums.keys import is_counted_time

_BINARY_TYPES = {
    pa.string(): pa.binary(),
    pa.large_string(): pa.large_binary(),
    pa.string_view(): pa.binary_view(),
}
_LIST_FACTORIES = {
    pa.ListType: pa.list_,
    pa.LargeListType: pa.large_list,
    pa.ListViewType: pa.list_view,
    pa.LargeListViewType: pa.large_list_view,
}


def validate_structure(array: pa.Array) -> pa.Array:
    """Raise ArrowInvalid for an offset or dictionary index that is out of range, and return `array`.

    pyarrow's full validation also rejects invalid UTF-8 and a time or decimal that is out of range. One row
    could then fail the file.
    """
    storage = array.storage if isinstance(array, pa.ExtensionArray) else array
    storage.view(_get_storage_type(storage.type)).validate(full=True)
    return array


def _get_storage_type(data_type: pa.DataType) -> pa.DataType:
    """Return a type with the same buffers, for which any bits are a valid value."""
    if isinstance(data_type, pa.DictionaryType):
        return pa.dictionary(data_type.index_type, _get_storage_type(data_type.value_type))
    if isinstance(data_type, pa.FixedSizeListType):
        return pa.list_(_get_storage_type(data_type.value_type), data_type.list_size)
    if create_list_type := _LIST_FACTORIES.get(type(data_type)):
        return create_list_type(_get_storage_type(data_type.value_type))
    if pa.types.is_decimal(data_type) or is_counted_time(data_type):
        return pa.binary(data_type.byte_width)
    return _BINARY_TYPES.get(data_type, data_type)
