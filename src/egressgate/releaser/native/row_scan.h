/* The grammar of delimited text. One function finds where well-formed rows end, and one copies their cells.
 *
 * pyarrow's parser has no strict mode, ends a row at every carriage return, and applies its escape character
 * outside quotes too. In all text that is passed here, `*end` must be NUL.
 */
#pragma once

#include "byte_vector.h"

/* These enumerations are as in readers/row_splitter.py. */
typedef enum {
    SCAN_WELL_FORMED,
    SCAN_BLANK,      /* An empty line, or only delimiters and spaces with another field count. */
    SCAN_INCOMPLETE, /* The text ends inside the row. */
    SCAN_OVERSIZED,
    SCAN_COLUMN_NAME, /* The key field is one of the header's names, so the row may be another header. */
    SCAN_STRAY_QUOTE,
    SCAN_WRONG_FIELD_COUNT,
    SCAN_COMPLETE_LINES, /* With QUOTING_UNKNOWN: it spans lines that each have the header's field count. */
} ScanStatus;

typedef enum { QUOTING_RFC_4180, QUOTING_BACKSLASH, QUOTING_NONE, QUOTING_UNKNOWN, QUOTING_ESCAPED } Quoting;

typedef struct {
    char delimiter; /* LF if a row is one field, in which every other character is text. */
    Quoting quoting;
    bool ends_row_at_carriage_return; /* Otherwise only LF and CR LF end a row. */
    size_t field_count;
} Dialect;

typedef struct {
    Dialect dialect;
    size_t max_row_size_bytes;
    size_t key_index;
    Span *names; /* Of the header's fields. `name_count` is `field_count`, or 0 to recognize no header. */
    size_t name_count;
    /* Whether an RFC 4180 field has held a backslash before a quote. If the file is really in the backslash
     * dialect, that field may have ended early, and its real closing quote is then in an unquoted field. So
     * such a quote, which is otherwise text, is stray from then on. */
    bool has_backslash_quote;
    Span *fields; /* Receives the `field_count` fields of each row, with their quotes. */
} RowScanner;

typedef struct {
    ScanStatus status;
    const char *start;
    const char *end; /* After the line ending. Unknown for a malformed row. */
    /* For SCAN_INCOMPLETE: this many delimiters and `suffix` end in the same parser state as the row. */
    size_t delimiter_count;
    const char *suffix;
} ScannedRow;

typedef struct {
    size_t field_index;
    bool has_decimal_comma; /* If so, an integer such as 7,0 is copied as 7.0. */
    bool has_decimal_point; /* With both marks, a comma that could separate thousands is neither. */
    TextColumn text;
    ByteVector validity; /* An Arrow bitmap. An empty field without quotes is null. */
} DelimitedColumn;

/* Return the first row that is neither well-formed nor blank. At `end`, that is an empty, incomplete one. */
ScannedRow find_irregular_row(RowScanner *scanner, const char *start, const char *end);

/* Copy the cells of the rows before the first irregular one. */
void copy_cells(RowScanner *scanner, const char *start, const char *end, DelimitedColumn *columns,
                size_t column_count);
