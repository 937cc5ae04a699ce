/* Checks each line of JSON Lines, and copies the text of the plan's cells to columns. It converts no value.
 *
 * The grammar is RFC 8259 with what Python also writes or reads: NaN, Infinity, -Infinity, unpaired
 * surrogates and control characters in strings. No state passes from one line to the next.
 */
#pragma once

#include "byte_vector.h"
#include "key_table.h"

enum { MAX_JSON_DEPTH = 512, UNUSED_KEY = -1, KEY_ERROR = -2 };

/* As in readers/json_lines.py. */
typedef enum {
    LINE_ROW,
    LINE_BLANK,
    LINE_MALFORMED,
    LINE_OVERSIZED, /* It starts as one object, but is too deep or too long. Its end may be cut off. */
} LineStatus;

typedef struct {
    Span default_cell; /* For a row that lacks the key. A row that repeats it gets null. */
    TextColumn text;
    size_t present_row_count;
    size_t duplicate_row_count;
    Span cell; /* With `key_count`, of the line that is being scanned. */
    size_t key_count;
} JsonColumn;

enum { RECENT_KEY_COUNT = 32 };

typedef struct {
    Span key;
    long column_index;
} RecentKey;

typedef struct {
    JsonColumn *columns;
    size_t column_count;
    size_t max_line_size_bytes;
    ByteVector line_statuses;
    /* Return the index of the column that a quoted key names, UNUSED_KEY or KEY_ERROR. */
    long (*find_column)(void *context, Span key);
    void *context;
    uint64_t (*hash_key)(const void *key, size_t size_bytes);
    KeyTable known_keys; /* Caches `find_column`. */
    bool is_too_deep;
    bool has_failed; /* There was no memory, or `find_column` failed. */
    RecentKey recent_keys[RECENT_KEY_COUNT]; /* By the index of the member in its row. */
    size_t member_index;
} JsonScanner;

/* Scan `text`, which has its only NUL at `end`. Return false if `has_failed`. */
bool scan_json_lines(JsonScanner *scanner, const char *text, const char *end);
void free_json_scanner(JsonScanner *scanner);
