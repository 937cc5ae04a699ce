/* The canonical text of a unit that is a timestamp or a time of day, which each exporter spells differently. */
#pragma once

#include "byte_vector.h"

/* Return the canonical text, which is a part of `text` or is written to `output`. Any other text is unchanged.
 *
 * A fraction loses its trailing zeros, and midnight is its date. A timestamp with an offset is converted to UTC and
 * loses the offset, as it does in Parquet's INT96. The result is no longer than `text`. */
Span canonicalize_time(Span text, char *output);
