#include "row_scan.h"

typedef char CharacterVector __attribute__((vector_size(16)));

/* Return the first of the four characters at or after `text`, or `end`. On short fields, the calls of
 * `strcspn` took longer than all other work. */
static inline const char *find_any(const char *text, const char *end, char first, char second, char third,
                                   char fourth) {
    for (; __BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__ && end - text >= 16; text += 16) {
        CharacterVector block;
        uint64_t words[2];
        memcpy(&block, text, sizeof block);
        block = (CharacterVector)((block == first) | (block == second) | (block == third) | (block == fourth));
        memcpy(words, &block, sizeof words);
        if (words[0] | words[1])
            return text + (words[0] ? __builtin_ctzll(words[0]) : 64 + __builtin_ctzll(words[1])) / 8;
    }
    while (text < end && *text != first && *text != second && *text != third && *text != fourth) text++;
    return text;
}

/* Return 0 unless a line ending starts at `text`. */
static size_t get_line_ending_size(const Dialect *dialect, const char *text) {
    if (*text != '\r') return *text == '\n';
    return text[1] == '\n' ? 2 : dialect->ends_row_at_carriage_return;
}

static bool is_quoted(const Dialect *dialect, const char *field) {
    return *field == '"' && dialect->quoting != QUOTING_NONE && dialect->quoting != QUOTING_ESCAPED;
}

/* Return whether the character at `text`, inside quotes, only escapes the next one. */
static bool is_escape(const Dialect *dialect, const char *text) {
    if (dialect->quoting != QUOTING_BACKSLASH) return text[0] == '"' && text[1] == '"';
    return text[0] == '\\' && (text[1] == '"' || text[1] == '\\');
}

/* Return the end of the field whose opening quote is at `text`. */
static const char *skip_quoted_field(RowScanner *scanner, const char *text, const char *end,
                                     const char **suffix) {
    bool has_backslash_escapes = scanner->dialect.quoting == QUOTING_BACKSLASH;
    const char *escape_end = NULL;
    for (text++; (text = find_any(text, end, '"', '"', '"', has_backslash_escapes ? '\\' : '"')) < end;) {
        scanner->has_backslash_quote |= !has_backslash_escapes && text[-1] == '\\';
        if (is_escape(&scanner->dialect, text)) {
            escape_end = text += 2;
        } else if (*text++ == '"') {
            *suffix = text == end ? "\"x\"" : "\"x\" ";
            return text;
        }
    }
    *suffix = end[-1] == '\\' && escape_end != end ? "\"x\\" : "\"x";
    return end;
}

/* Return the end of the field at `text`, or its first stray quote. */
static const char *skip_plain_field(const RowScanner *scanner, const char *text, const char *end) {
    const Dialect *dialect = &scanner->dialect;
    for (char stray = scanner->has_backslash_quote ? '"' : '\n';; text++) {
        text = find_any(text, end, dialect->delimiter, '\r', '\n', stray);
        if (*text != '\r' || get_line_ending_size(dialect, text)) break;
    }
    return text;
}

/* Return the end of the field at `text`, in which a backslash escapes any character. */
static const char *skip_escaped_field(const Dialect *dialect, const char *text, const char *end,
                                      const char **suffix) {
    for (;; text++) {
        text = find_any(text, end, dialect->delimiter, '\r', '\n', '\\');
        if (*text != '\\') {
            if (*text != '\r' || get_line_ending_size(dialect, text)) return text;
        } else if (++text == end) {
            *suffix = "x\\";
            return end;
        }
    }
}

/* Return whether each line that is not empty has the header's field count, if quotes are plain characters. */
static bool has_complete_lines(const Dialect *dialect, const char *text, const char *end) {
    size_t field_count = 1, line_count = 0;
    for (const char *line = text; text < end; text++) {
        field_count += *text == dialect->delimiter;
        if (!get_line_ending_size(dialect, text)) continue;
        if (text > line && field_count != dialect->field_count) return false;
        line_count += text > line;
        field_count = 1;
        line = text + 1;
    }
    return line_count > 1;
}

/* Remove spaces and quotes. */
static Span trim_name(Span name) {
    const char *start = name.start, *end = start + name.size_bytes;
    while (start < end && (*start == ' ' || *start == '"')) start++;
    while (start < end && (end[-1] == ' ' || end[-1] == '"')) end--;
    return make_span(start, end);
}

static bool is_column_name(const RowScanner *scanner, Span text) {
    for (size_t index = 0; index < scanner->name_count; index++) {
        if (equals_ignoring_case(text, scanner->names[index])) return text.size_bytes > 0;
    }
    return false;
}

/* Any character outside ASCII counts as a letter. */
static bool has_letter(Span text) {
    for (size_t index = 0; index < text.size_bytes; index++) {
        if ((uint8_t)text.start[index] >= 0x80 || is_upper_case(text.start[index] & ~0x20)) return true;
    }
    return false;
}

/* A header has a column name in the key field. Unless it also has the key's name, a number shows it to be data. */
static bool may_be_header(const RowScanner *scanner) {
    if (scanner->key_index >= scanner->name_count) return false;
    Span key = trim_name(scanner->fields[scanner->key_index]), key_name = scanner->names[scanner->key_index];
    if (!is_column_name(scanner, key)) return false;
    size_t key_name_count = 0;
    for (size_t index = 0; index < scanner->dialect.field_count; index++)
        key_name_count += equals_ignoring_case(trim_name(scanner->fields[index]), key_name);
    if (key_name_count > 0 && has_letter(key_name)) return true;
    if (key_name_count != 1 && !has_letter(key)) return false;
    for (size_t index = 0; index < scanner->dialect.field_count; index++) {
        Span cell = trim_name(scanner->fields[index]);
        if (cell.size_bytes > 0 && !has_letter(cell) && !is_column_name(scanner, cell)) return false;
    }
    return true;
}

/* `content` excludes any byte-order mark and the line ending. */
static ScanStatus classify_row(const RowScanner *scanner, ScannedRow row, Span content, bool has_quotes) {
    const Dialect *dialect = &scanner->dialect;
    size_t size_bytes = content.size_bytes;
    if (size_bytes == 0) return SCAN_BLANK;
    if (row.delimiter_count + 1 != dialect->field_count) {
        for (size_t index = 0; index < size_bytes; index++) {
            if (memchr(",;\t| \"\r", content.start[index], 7) == NULL) return SCAN_WRONG_FIELD_COUNT;
        }
        return SCAN_BLANK;
    }
    if (size_bytes > scanner->max_row_size_bytes) return SCAN_OVERSIZED;
    if (has_quotes && dialect->quoting == QUOTING_UNKNOWN && has_complete_lines(dialect, row.start, row.end))
        return SCAN_COMPLETE_LINES;
    return may_be_header(scanner) ? SCAN_COLUMN_NAME : SCAN_WELL_FORMED;
}

static ScannedRow scan_row(RowScanner *scanner, const char *start, const char *end) {
    const Dialect *dialect = &scanner->dialect;
    ScannedRow row = {.status = SCAN_INCOMPLETE, .start = start, .end = end};
    bool has_quotes = false;
    start = skip_byte_order_marks(start, end);
    for (const char *text = start;; row.delimiter_count++, text++) {
        const char *field = text, *field_end;
        if (is_quoted(dialect, field)) {
            has_quotes = true;
            for (text = field_end = skip_quoted_field(scanner, field, end, &row.suffix); *text == ' ';) text++;
        } else {
            row.suffix = field == end ? "" : "x";
            text = field_end = dialect->quoting == QUOTING_ESCAPED
                                   ? skip_escaped_field(dialect, field, end, &row.suffix)
                                   : skip_plain_field(scanner, field, end);
        }
        if (text == end) return row;
        if (row.delimiter_count < dialect->field_count)
            scanner->fields[row.delimiter_count] = make_span(field, field_end);
        if (*text == dialect->delimiter && *text != '\n') continue;
        row.end = text + get_line_ending_size(dialect, text);
        row.status =
            row.end == text ? SCAN_STRAY_QUOTE : classify_row(scanner, row, make_span(start, text), has_quotes);
        return row;
    }
}

__attribute__((flatten))
ScannedRow find_irregular_row(RowScanner *scanner, const char *start, const char *end) {
    for (;;) {
        bool had_backslash_quote = scanner->has_backslash_quote;
        ScannedRow row = scan_row(scanner, start, end);
        /* The caller scans such a row again from its start, when it has more text. */
        if (row.status == SCAN_INCOMPLETE && (size_t)(end - start) <= scanner->max_row_size_bytes)
            scanner->has_backslash_quote = had_backslash_quote;
        if (row.status > SCAN_BLANK) return row;
        start = row.end;
    }
}

static void append_quoted_text(const Dialect *dialect, Span field, ByteVector *cells) {
    const char *start = field.start + 1, *end = field.start + field.size_bytes - 1, *text = start;
    char escape = dialect->quoting == QUOTING_BACKSLASH ? '\\' : '"';
    for (; (text = memchr(text, escape, (size_t)(end - text))) != NULL; text++) {
        if (!is_escape(dialect, text)) continue;
        append_bytes(cells, start, (size_t)(text - start));
        start = ++text;
    }
    append_bytes(cells, start, (size_t)(end - start));
}

/* The letters are those of PostgreSQL's COPY. MySQL writes a NUL as \0, which is read like any other NUL. */
static void append_escaped_text(Span field, ByteVector *cells) {
    static const char letters[] = "bfnrtv", characters[] = "\b\f\n\r\t\v";
    const char *start = field.start, *end = start + field.size_bytes;
    for (const char *text; (text = memchr(start, '\\', (size_t)(end - start))) != NULL; start = text + 2) {
        append_bytes(cells, start, (size_t)(text - start));
        const char *letter = memchr(letters, text[1], sizeof letters - 1);
        if (text[1] == '0') {
            append_bytes(cells, u8"\ufffd", 3);
        } else {
            append_bytes(cells, letter == NULL ? text + 1 : &characters[letter - letters], 1);
        }
    }
    append_bytes(cells, start, (size_t)(end - start));
}

static void replace_comma_of_integer(char *text, const char *end, bool is_declared) {
    const char *digits = text += *text == '-';
    while (text < end && is_digit(*text)) text++;
    if (text == digits || end - text < 2 || *text != ',') return;
    if (end - text == 4 && text - digits <= 3 && *digits != '0' && !is_declared) return; /* As in 1,000. */
    while (end[-1] == '0') end--;
    if (end == text + 1) *text = '.';
}

static void append_cell(const Dialect *dialect, Span field, size_t row_index, DelimitedColumn *column) {
    ByteVector *cells = &column->text.cells;
    size_t offset = cells->size_bytes;
    if (is_quoted(dialect, field.start)) {
        append_quoted_text(dialect, field, cells);
    } else if (dialect->quoting == QUOTING_ESCAPED) {
        if (field.size_bytes == 2 && memcmp(field.start, "\\N", 2) == 0) field.size_bytes = 0;
        append_escaped_text(field, cells);
    } else {
        append_bytes(cells, field.start, field.size_bytes);
    }
    if (column->has_decimal_comma && cells->size_bytes > offset)
        replace_comma_of_integer(cells->data + offset, cells->data + cells->size_bytes, !column->has_decimal_point);
    append_offset(&column->text);
    if (row_index % 8 == 0) append_bytes(&column->validity, "", 1);
    if (!column->validity.has_failed)
        column->validity.data[row_index / 8] |= (char)((field.size_bytes > 0) << row_index % 8);
}

__attribute__((flatten))
void copy_cells(RowScanner *scanner, const char *start, const char *end, DelimitedColumn *columns,
                size_t column_count) {
    size_t row_count = 0;
    for (size_t index = 0; index < column_count; index++) append_offset(&columns[index].text);
    for (ScannedRow row; (row = scan_row(scanner, start, end)).status <= SCAN_BLANK; start = row.end) {
        if (row.status == SCAN_BLANK) continue;
        for (DelimitedColumn *column = columns; column < columns + column_count; column++)
            append_cell(&scanner->dialect, scanner->fields[column->field_index], row_count, column);
        row_count++;
    }
}
