/* The canonical text of a unit that is a timestamp or a time of day, which each exporter spells differently. */
#pragma once

#include "byte_vector.h"

/* Return the canonical text, which is a part of `text` or is written to `output`. Any other text is unchanged.
 *
 * A fraction loses its trailing zeros, a timestamp with an offset is converted to UTC, and midnight without an
 * offset is its date. If `is_normalized`, UTC has no offset, because types such as Parquet's INT96 store none.
 * The result is at most 5 bytes longer than `text`. */
Span canonicalize_time(Span text, bool is_normalized, char *output);
