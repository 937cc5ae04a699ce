/* Finds where the well-formed rows of delimited text end, so that pyarrow receives only those.
 *
 * pyarrow has no strict mode: after a stray quote it reads on to the next quote, across any number of rows.
 */
#pragma once

#include <stdbool.h>
#include <stddef.h>

/* As in readers/row_splitter.py. */
typedef enum {
    SCAN_WELL_FORMED,
    SCAN_INCOMPLETE,  /* The text ends inside the row. */
    SCAN_STRAY_QUOTE, /* A field continues after its closing quote. */
    SCAN_WRONG_FIELD_COUNT,
    SCAN_OVERSIZED,
    SCAN_HEADER,
    SCAN_COMPLETE_LINES, /* With QUOTING_UNKNOWN: it spans lines that each have the header's field count. */
} ScanStatus;

typedef enum { QUOTING_RFC_4180, QUOTING_NONE, QUOTING_UNKNOWN } Quoting;

typedef struct {
    char delimiter;
    size_t field_count;
    size_t max_row_size_bytes;
    const char *header; /* Without its line ending. */
    size_t header_size_bytes;
    Quoting quoting;
} Dialect;

typedef struct {
    ScanStatus status;
    const char *start;
    const char *end;    /* After the line ending. Unknown for a stray quote or too many fields. */
    const char *prefix; /* For SCAN_INCOMPLETE: short text that ends in the same parser state. */
    size_t line_count;
} ScannedRow;

/* Return the first row that is not well-formed, with the count of lines before it. `*end` must be NUL. */
ScannedRow find_irregular_row(const Dialect *dialect, const char *start, const char *end);
