/* The one definition of which unit a text names, for every file format.
 *
 * Splitting one unit and merging two can each double a query's sensitivity. So spellings that certainly name
 * one unit share one text, and a label that may stand for several units is not used.
 */
#pragma once

#include "byte_vector.h"

/* Of a unit that is nested or not ASCII, for which Python needs tens of bytes for each byte of text. As in
 * sums/cell_text.py, which replaces a nested unit beyond its limits with OVERSIZED_LABEL. */
enum { MAX_UNIT_SIZE_BYTES = 1 << 16 };
enum { MAX_JSON_UNIT_SIZE_BYTES = 6 * MAX_UNIT_SIZE_BYTES }; /* As in sums/json_cells.py. */
#define OVERSIZED_LABEL "\xffoversized"
#define VARYING_TEXT_LABEL "\xffvarying" /* It stands for a value that each exporter writes differently. */

/* A canonical text is at most this much longer than its label. */
enum { MAX_UNIT_GROWTH_BYTES = 64 };

/* As in sums/units.py. */
typedef enum {
    UNIT_NULL_MARKER,
    UNIT_SUMMARY,
    UNIT_ROUNDED,
    UNIT_INVALID_ENCODING,
    UNIT_OVERSIZED,
    UNIT_VARYING_TEXT,
    UNIT_WRONG_TYPE,
    UNIT_USABLE,
} UnitFault;

/* In the order of UnitType in options.py. */
typedef enum { UNIT_TYPE_STRING, UNIT_TYPE_INTEGER, UNIT_TYPE_UUID } UnitType;

bool is_utf8(Span text);

/* As `str.isspace`, for ASCII. */
static inline bool is_space(char byte) {
    return (byte >= '\t' && byte <= '\r') || (byte >= 0x1c && byte <= ' ');
}

/* Return false only if `text` is its own canonical text and, if it is normalized ASCII, is no marker. */
static inline bool may_be_special(Span text) {
    if (text.size_bytes == 0) return false;
    char first = text.start[0], last = text.start[text.size_bytes - 1];
    if (text.size_bytes == 36 && text.start[8] == '-') return false; /* A UUID, whose digits are unpredictable. */
    if (text.size_bytes > 19 && text.start[13] == ':') return true; /* A timestamp may end in Z. */
    return first == '\\' || (is_digit(last) ? is_digit(first) || first == '-' || first == '.' : text.size_bytes <= 11);
}

/* Replace `text` with its canonical text, which is a part of it or is written to `output`.
 *
 * A number loses its exponent and a fraction of zeros, and escaped bytes such as \xff01 become those bytes.
 * A fraction such as .5 gains a leading zero.
 * 1.1, 1.10 and 1,1 may be one number or three identifiers, so they share a text only if `is_normalized`.
 * A timestamp or a time follows time_text.h. Return false for a number that may have been rounded. */
bool canonicalize_text(Span *text, bool is_normalized, char *output);

/* Replace `text`, which is normalized and canonical, with the text that Python's `str` gives its value, or return
 * false. An integer may have a sign and leading zeros. A UUID may lack its hyphens, and may have braces or the
 * prefix urn:uuid: or 0x. */
bool parse_integer(Span *text, char *output);
bool parse_uuid(Span *text, char *output);

/* Return whether `text` is what a float from 2^53 gives without an exponent. An exact decimal can have that text too.
 *
 * Only writers of delimited text have a float format such as %.2f, so elsewhere several zeros show a decimal. */
bool may_be_rounded_integer(Span text, bool is_delimited);

/* Return whether `text` is quoted as Python's `repr` quotes bytes. */
static inline bool is_bytes_literal(Span text) {
    if (text.size_bytes < 3 || (text.start[1] != '\'' && text.start[1] != '"')) return false;
    return text.start[0] == 'b' && text.start[text.size_bytes - 1] == text.start[1];
}

/* Write to `output` the bytes that PostgreSQL spells as \xff41, DuckDB as \xFFA and Python as b'\xffA', or else
 * return `text`, which must not be empty. */
Span decode_blob_text(Span text, char *output);

/* Return false only if `text`, which has no padding, is no JSON array and no JSON object with a member. */
static inline bool may_be_nested_json(Span text) {
    if (text.size_bytes < 2 || text.size_bytes > MAX_JSON_UNIT_SIZE_BYTES) return false;
    if (text.start[0] == '[') return text.start[text.size_bytes - 1] == ']';
    return text.start[0] == '{' && (text.start[1] == '"' || is_space(text.start[1]));
}

enum { UUID_SIZE_BYTES = 16 };

/* Return whether `label`, which has UUID_SIZE_BYTES, is no text. Polars and MySQL store a UUID as such bytes. */
bool is_binary_uuid(Span label);

/* Return whether `label`, which has UUID_SIZE_BYTES, has a control character or the bits of a standard UUID. */
bool may_be_binary_uuid(Span label);

/* Write to `output` the 36 characters that Python's `str` gives for the UUID with these `bytes`. */
Span format_uuid(Span bytes, char *output);

/* Judge a UTF-8 `label`. `normalized` is that label without letter case, padding and Unicode composition. */
UnitFault find_marker(Span label, Span normalized);
