"""Changes the types inside lists, maps and structs."""

from collections.abc import Callable

import pyarrow as pa

_LIST_FACTORIES = {
    pa.ListType: pa.list_,
    pa.LargeListType: pa.large_list,
    pa.ListViewType: pa.list_view,
    pa.LargeListViewType: pa.large_list_view,
}


def map_children(array: pa.Array, convert_child: Callable[[pa.Array, int], pa.Array]) -> pa.Array:
    """Replace each child with `convert_child(child, field_index)`, which must have the same length."""
    if isinstance(array, pa.StructArray):
        children = [convert_child(array.field(index), index) for index in range(array.type.num_fields)]
        return pa.StructArray.from_arrays(
            children, array.type.names, mask=array.is_null() if array.null_count else None
        )
    child = convert_child(array.values, 0)
    if isinstance(array, pa.MapArray):
        # Unlike `from_buffers`, which aborts the process, this raises for a null key.
        offsets = pa.concat_arrays([array.offsets])
        return pa.MapArray.from_arrays(offsets, child.field(0), child.field(1), mask=array.is_null())
    if isinstance(array, pa.FixedSizeListArray):
        data_type = pa.list_(child.type, array.type.list_size)
    else:
        data_type = _LIST_FACTORIES[type(array.type)](child.type)
    buffers = array.buffers()[: data_type.num_buffers]
    return pa.Array.from_buffers(data_type, len(array), buffers, array.null_count, array.offset, [child])
