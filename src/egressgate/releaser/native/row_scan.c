#include "row_scan.h"

#include <string.h>

/* Return the first of `characters` at or after `text`, or `end`. */
static const char *find_any(const char *text, const char *end, const char *characters) {
    while ((text += strcspn(text, characters)) < end && *text == '\0') text++;
    return text;
}

static bool is_line_ending(char character) {
    return character == '\n' || character == '\r';
}

static const char *skip_line_ending(const char *text) {
    return text + 1 + (text[0] == '\r' && text[1] == '\n');
}

/* Return whether each line that is not empty has the header's field count, if quotes are plain characters. */
static bool has_complete_lines(const Dialect *dialect, const char *text, const char *end) {
    size_t field_count = 1;
    for (const char *line = text; text < end; text++) {
        field_count += *text == dialect->delimiter;
        if (!is_line_ending(*text)) continue;
        if (text > line && field_count != dialect->field_count) return false;
        field_count = 1;
        line = text + 1;
    }
    return true;
}

/* Return the quote that closes the field that `text` is inside, or `end`. */
static const char *find_closing_quote(const char *text, const char *end, size_t *line_count) {
    while ((text = find_any(text, end, "\"\r\n")) < end) {
        if (*text != '"') {
            text = skip_line_ending(text);
            ++*line_count;
        } else if (text[1] == '"') {
            text += 2;
        } else {
            break;
        }
    }
    return text;
}

static bool is_header(const Dialect *dialect, const char *text, size_t size_bytes) {
    size_t mark_size_bytes = strncmp(text, "\xef\xbb\xbf", 3) == 0 ? 3 : 0; /* A byte-order mark. */
    return size_bytes - mark_size_bytes == dialect->header_size_bytes &&
           memcmp(text + mark_size_bytes, dialect->header, dialect->header_size_bytes) == 0;
}

static ScanStatus classify_row(const Dialect *dialect, ScannedRow row, size_t size_bytes,
                               size_t field_count) {
    if (size_bytes > dialect->max_row_size_bytes) return SCAN_OVERSIZED;
    if (field_count != dialect->field_count) return SCAN_WRONG_FIELD_COUNT;
    if (is_header(dialect, row.start, size_bytes)) return SCAN_HEADER;
    if (row.line_count > 1 && dialect->quoting == QUOTING_UNKNOWN &&
        has_complete_lines(dialect, row.start, row.end))
        return SCAN_COMPLETE_LINES;
    return SCAN_WELL_FORMED;
}

static ScannedRow scan_row(const Dialect *dialect, const char *start, const char *end) {
    const char field_endings[] = {dialect->delimiter, '\r', '\n', '\0'};
    ScannedRow row = {.status = SCAN_INCOMPLETE, .start = start, .end = end, .prefix = "", .line_count = 1};
    const char *text = start;
    for (size_t field_count = 1;; field_count++, text++) {
        if (*text == '"' && dialect->quoting != QUOTING_NONE) {
            const char *quote = find_closing_quote(text + 1, end, &row.line_count);
            for (text = quote + (quote < end); *text == ' ';) text++;
            row.prefix = quote == end ? "\"" : quote + 1 == end ? "\"\"" : "\"\" ";
        } else {
            row.prefix = text == end ? "" : "x";
            text = find_any(text, end, field_endings);
        }
        if (text == end) return row;
        /* Stop at the first excess field: stray quotes can chain all lines, and each would be scanned again.
         */
        if (*text == dialect->delimiter && field_count < dialect->field_count) continue;
        row.status = *text == dialect->delimiter ? SCAN_WRONG_FIELD_COUNT : SCAN_STRAY_QUOTE;
        if (is_line_ending(*text)) {
            row.end = skip_line_ending(text);
            row.status = classify_row(dialect, row, (size_t)(text - start), field_count);
        }
        return row;
    }
}

ScannedRow find_irregular_row(const Dialect *dialect, const char *start, const char *end) {
    size_t line_count = 0;
    ScannedRow row;
    while ((row = scan_row(dialect, start, end)).status == SCAN_WELL_FORMED) {
        line_count += row.line_count;
        start = row.end;
    }
    row.line_count = line_count;
    return row;
}
