"""The keys that identify a row under `row_id_column`, as native/row_keys.h defines them."""

import secrets

import pyarrow as pa

from egressgate.releaser._kernel import count_byte, hash_rows
from egressgate.releaser.causes import Anomaly, Cause
from egressgate.releaser.sums.keys import convert_to_unit_text
from egressgate.releaser.sums.layout import Layout
from egressgate.releaser.sums.rows import Labels, Rows, view_texts
from egressgate.releaser.sums.units import Units, read_spellings

_HASH_SECRET = secrets.token_bytes(16)  # Whoever writes the rows cannot choose keys that collide.


def encode_row_keys(
    row_ids: pa.Array,
    units: Units,
    labels: tuple[Labels, ...],
    numbers: tuple[tuple[Rows, ...], ...],
    layout: Layout,
    anomalies: list[Anomaly],
    has_typed_nulls: bool,
) -> bytes:
    """An ID has the text that it would have as a unit under exact matching, so 7, 7.0 and "7" are equal."""
    texts = convert_to_unit_text(row_ids, layout.row_id_column or "")
    spellings, statuses = read_spellings(texts, has_typed_nulls)
    if count_byte(view_texts(spellings).elements, b" "):  # Unlike in `texts`, no UUID has that byte here.
        spellings, trimmed_statuses = read_spellings(_trim_spaces(spellings), has_typed_nulls)
        statuses = bytes(map(max, statuses, trimmed_statuses))
    row_keys, missing_count = hash_rows(
        _HASH_SECRET,
        view_texts(spellings)._replace(statuses=statuses),
        (*units, labels, numbers),
        len(labels),
        tuple(max(1, column.max_length) for column in layout.value_columns),
    )
    if missing_count:
        anomalies.append(Anomaly(Cause.MISSING_ROW_ID, f"column {layout.row_id_column!r}", missing_count))
    return row_keys


def _trim_spaces(texts: pa.Array) -> pa.Array:
    """Remove the padding of a CHAR column, or the space after a delimiter. `texts` need not be UTF-8."""
    import pyarrow.compute as pc  # It takes 30 ms to import, and most IDs have no space.

    return pc.ascii_trim(texts.cast(pa.large_binary()).view(pa.large_string()), " ")
