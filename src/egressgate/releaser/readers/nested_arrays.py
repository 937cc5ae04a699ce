"""Changes the types inside lists, maps and structs."""

from collections.abc import Callable

import pyarrow as pa

_LIST_FACTORIES = {
    pa.ListType: pa.list_,
    pa.LargeListType: pa.large_list,
    pa.ListViewType: pa.list_view,
    pa.LargeListViewType: pa.large_list_view,
}


def replace_value_type(list_type: pa.DataType, value_type: pa.DataType) -> pa.DataType:
    field = list_type.value_field.with_type(value_type)
    if isinstance(list_type, pa.FixedSizeListType):
        return pa.list_(field, list_type.list_size)
    return _LIST_FACTORIES[type(list_type)](field)


def build_array(
    data_type: pa.DataType,
    length: int,
    buffers: list[pa.Buffer | None],
    children: list[pa.Array],
    offset: int = 0,
) -> pa.Array:
    """Like `Array.from_buffers`, but `children` may have other types than `data_type` states."""
    if isinstance(data_type, pa.MapType):
        # For a null key, `from_buffers` would abort the process.
        lists = build_array(pa.list_(children[0].type), length, buffers, children, offset)
        offsets = pa.concat_arrays([lists.offsets])
        return pa.MapArray.from_arrays(offsets, *children[0].flatten(), mask=lists.is_null())
    if isinstance(data_type, pa.StructType):
        data_type = pa.struct(
            [field.with_type(child.type) for field, child in zip(data_type, children, strict=True)]
        )
    elif children:
        data_type = replace_value_type(data_type, children[0].type)
    return pa.Array.from_buffers(data_type, length, buffers, offset=offset, children=children)


def map_children(array: pa.Array, convert_child: Callable[[pa.Array, int], pa.Array]) -> pa.Array:
    """Replace each child with `convert_child(child, field_index)`, which must have the same length."""
    if isinstance(array, pa.StructArray):
        children = [convert_child(array.field(index), index) for index in range(array.type.num_fields)]
        return pa.StructArray.from_arrays(children, array.type.names, mask=array.is_null())
    buffers = array.buffers()[: array.type.num_buffers]
    return build_array(array.type, len(array), buffers, [convert_child(array.values, 0)], array.offset)
