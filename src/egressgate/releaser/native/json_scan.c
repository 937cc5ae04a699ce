/* Each `skip_` function returns the end of what starts at `text`, or NULL if that is malformed. */
#include "json_scan.h"

typedef struct {
    bool is_known;
    long column_index;
} KnownKey;

static const char *skip_value(JsonScanner *scanner, const char *text, size_t depth);

static bool is_line_end(char character) {
    return character == '\n' || character == '\r' || character == '\0';
}

static const char *skip_spaces(const char *text) {
    while (*text == ' ' || *text == '\t') text++;
    return text;
}

static const char *skip_word(const char *text, const char *word) {
    return strncmp(text, word, strlen(word)) == 0 ? text + strlen(word) : NULL;
}

static const char *skip_digits(const char *text) {
    if (!is_digit(*text)) return NULL;
    return is_digit(text[1]) ? text + strspn(text, "0123456789") : text + 1;
}

static const char *skip_number(const char *text) {
    text += *text == '-';
    if (*text == 'I') return skip_word(text, "Infinity");
    text = *text == '0' ? text + 1 : skip_digits(text);
    if (text != NULL && *text == '.') text = skip_digits(text + 1);
    if (text != NULL && (*text == 'e' || *text == 'E'))
        text = skip_digits(text + 1 + (text[1] == '+' || text[1] == '-'));
    return text;
}

static const char *skip_string(const char *text) {
    if (*text++ != '"') return NULL;
    while (*(text += strcspn(text, "\"\\\r\n")) == '\\') {
        if (text[1] == '\0' || strchr("\"\\/bfnrtu", text[1]) == NULL) return NULL;
        if (text[1] == 'u' && strspn(text + 2, "0123456789abcdefABCDEF") < 4) return NULL;
        text += 2;
    }
    return *text == '"' ? text + 1 : NULL;
}

/* Rows usually have the same keys in the same order, so compare with the previous row's before hashing. */
static long find_key_column(JsonScanner *scanner, Span key) {
    RecentKey *recent = &scanner->recent_keys[scanner->member_index++ % RECENT_KEY_COUNT];
    if (recent->key.size_bytes == key.size_bytes && memcmp(recent->key.start, key.start, key.size_bytes) == 0)
        return recent->column_index;
    uint64_t hash = scanner->hash_key(key.start, key.size_bytes);
    KnownKey *known = key_table_find_or_insert(&scanner->known_keys, hash, key.start, key.size_bytes);
    if (known != NULL && !known->is_known)
        *known = (KnownKey){true, scanner->find_column(scanner->context, key)};
    *recent = (RecentKey){key, known == NULL ? KEY_ERROR : known->column_index};
    return recent->column_index;
}

static void record_member(JsonScanner *scanner, Span key, Span cell) {
    if (scanner->has_failed) return;
    long column_index = find_key_column(scanner, key);
    if (column_index == KEY_ERROR) {
        scanner->has_failed = true;
    } else if (column_index != UNUSED_KEY) {
        scanner->columns[column_index].cell = cell;
        scanner->columns[column_index].key_count++;
    }
}

static const char *skip_member(JsonScanner *scanner, const char *key, size_t depth) {
    const char *key_end = skip_string(key), *colon = key_end == NULL ? NULL : skip_spaces(key_end);
    if (colon == NULL || *colon != ':') return NULL;
    const char *cell = skip_spaces(colon + 1), *end = skip_value(scanner, cell, depth);
    if (end != NULL && depth == 1)
        record_member(scanner, (Span){key, (size_t)(key_end - key)}, (Span){cell, (size_t)(end - cell)});
    return end;
}

/* Skip an object or an array. `depth` counts it and those that enclose it. */
static const char *skip_container(JsonScanner *scanner, const char *text, size_t depth) {
    char closing = *text == '{' ? '}' : ']';
    if ((scanner->is_too_deep = depth > MAX_JSON_DEPTH)) return NULL;
    if (*(text = skip_spaces(text + 1)) == closing) return text + 1;
    while ((text = closing == '}' ? skip_member(scanner, text, depth) : skip_value(scanner, text, depth))) {
        if (*(text = skip_spaces(text)) != ',') return *text == closing ? text + 1 : NULL;
        text = skip_spaces(text + 1);
    }
    return NULL;
}

static const char *skip_value(JsonScanner *scanner, const char *text, size_t depth) {
    switch (*text) {
    case '{':
    case '[':
        return skip_container(scanner, text, depth + 1);
    case '"':
        return skip_string(text);
    case 't':
        return skip_word(text, "true");
    case 'f':
        return skip_word(text, "false");
    case 'n':
        return skip_word(text, "null");
    case 'N':
        return skip_word(text, "NaN");
    default:
        return skip_number(text);
    }
}

static void append_row(JsonScanner *scanner) {
    for (JsonColumn *column = scanner->columns; column < scanner->columns + scanner->column_count; column++) {
        Span cell = column->key_count == 0 ? column->default_cell : column->cell;
        if (column->key_count > 1) cell = (Span){"null", 4};
        append_bytes(&column->text.cells, cell.start, cell.size_bytes);
        append_offset(&column->text);
        column->present_row_count += column->key_count > 0;
        column->duplicate_row_count += column->key_count > 1;
    }
}

static LineStatus scan_line(JsonScanner *scanner, const char *text, bool is_too_long) {
    if (is_line_end(*(text = skip_spaces(text)))) return LINE_BLANK;
    if (*text != '{') return LINE_MALFORMED;
    scanner->member_index = 0;
    for (size_t index = 0; index < scanner->column_count; index++) scanner->columns[index].key_count = 0;
    if ((text = skip_container(scanner, text, 1)) == NULL)
        return scanner->is_too_deep || is_too_long ? LINE_OVERSIZED : LINE_MALFORMED;
    if (!is_line_end(*skip_spaces(text))) return LINE_MALFORMED;
    if (is_too_long) return LINE_OVERSIZED;
    append_row(scanner);
    return LINE_ROW;
}

bool scan_json_lines(JsonScanner *scanner, const char *text, const char *end) {
    scanner->has_failed = !key_table_initialize(&scanner->known_keys, round_up_to_8(sizeof(KnownKey)));
    for (size_t index = 0; index < scanner->column_count; index++)
        append_offset(&scanner->columns[index].text);
    while (text < end && !scanner->has_failed) {
        text = skip_byte_order_marks(text, end);
        size_t size_bytes = strcspn(text, "\r\n");
        uint8_t status = (uint8_t)scan_line(scanner, text, size_bytes > scanner->max_line_size_bytes);
        append_bytes(&scanner->line_statuses, &status, 1);
        text += size_bytes;
        if (text < end) text += 1 + (text[0] == '\r' && text[1] == '\n');
    }
    return !scanner->has_failed;
}

void free_json_scanner(JsonScanner *scanner) {
    for (size_t index = 0; index < scanner->column_count; index++)
        free_text_column(&scanner->columns[index].text);
    free(scanner->line_statuses.data);
    key_table_free(&scanner->known_keys);
}
