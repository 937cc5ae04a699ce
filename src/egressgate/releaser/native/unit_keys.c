#include "unit_keys.h"

#include <string.h>

enum { MAX_NULL_MARKER_SIZE_BYTES = 6 };

typedef enum { TEXT_FOLDED, TEXT_IRREGULAR, TEXT_NOT_UTF8 } TextResult;

/* As `str.isspace`, for ASCII. */
static bool is_space(uint8_t byte) {
    return (byte >= '\t' && byte <= '\r') || (byte >= 0x1c && byte <= ' ');
}

static bool is_digit(uint8_t byte) {
    return (uint8_t)(byte - '0') < 10;
}

static bool is_upper_case(uint8_t byte) {
    return (uint8_t)(byte - 'A') < 26;
}

/* Return false only if a trimmed, lower-case label is no marker, summary, escaped bytes or number. */
static bool may_be_special(const uint8_t *text, size_t size) {
    if (size == 0) return false;
    if (text[0] == '\\') return true;
    if (size <= MAX_NULL_MARKER_SIZE_BYTES && memchr("n<#(", text[0], 4) && !is_digit(text[size - 1]))
        return true;
    size_t singular_size = size - (text[size - 1] == 's');
    if (singular_size >= 5 && memcmp(text + singular_size - 5, "total", 5) == 0) return true;
    if (!is_digit(text[size - 1]) || (!is_digit(text[0]) && text[0] != '-')) return false;
    if (size == 2 && text[0] == '-') return true;
    size_t index = 1;
    while (index < size && is_digit(text[index])) index++;
    if (index == size) return false;
    if (text[index] == 'e') return text[index + 1] == '+';
    return text[index] == '.' && memchr(text + index + 1, '.', size - index - 1) == NULL;
}

/* Return false only if the bytes are not UTF-8. */
static bool may_be_utf8(const uint8_t *text, size_t size) {
    for (size_t index = 0; index < size;) {
        uint8_t lead = text[index++];
        if (lead < 0x80) continue;
        if (lead < 0xc2 || lead > 0xf4) return false;
        for (size_t count = 1 + (lead >= 0xe0) + (lead >= 0xf0); count > 0; count--) {
            if (index == size || (text[index++] & 0xc0) != 0x80) return false;
        }
    }
    return true;
}

/* Without `fold_table`, any text that is not ASCII is irregular. */
static TextResult fold_text(const uint8_t *text, size_t size, const uint16_t *fold_table, uint8_t *key) {
    if (!may_be_utf8(text, size)) return TEXT_NOT_UTF8;
    for (size_t index = 0; index < size;) {
        uint8_t lead = text[index];
        if (lead < 0x80) {
            key[index++] = lead | is_upper_case(lead) << 5;
            continue;
        }
        size_t length = lead < 0xe0 ? 2 : 3;
        if (fold_table == NULL) return TEXT_IRREGULAR;
        uint32_t code = lead & (length == 2 ? 0x1f : 0x0f);
        for (size_t position = 1; position < length; position++)
            code = code << 6 | (text[index + position] & 0x3f);
        if (lead >= 0xf0 || (length == 3 && code < 0x800) || (code = fold_table[code]) == 0)
            return TEXT_IRREGULAR;
        for (size_t position = length - 1; position > 0; position--, code >>= 6)
            key[index + position] = 0x80 | (code & 0x3f);
        key[index] = (uint8_t)((length == 2 ? 0xc0 : 0xe0) | code);
        index += length;
    }
    return TEXT_FOLDED;
}

/* Write the key of one label, and return its size. */
static size_t fold_label(const uint8_t *label, size_t label_size, bool is_ascii, const uint16_t *fold_table,
                         uint8_t *restrict key, uint8_t *is_irregular) {
    const uint8_t *text = label;
    size_t size = label_size;
    while (size > 0 && is_space(text[0])) text++, size--;
    while (size > 0 && is_space(text[size - 1])) size--;
    TextResult result = TEXT_FOLDED;
    if (is_ascii) {
        for (size_t index = 0; index < size; index++)
            key[index] = text[index] | is_upper_case(text[index]) << 5;
    } else {
        result = fold_text(text, size, fold_table, key);
    }
    *is_irregular = result == TEXT_IRREGULAR || (result == TEXT_FOLDED && may_be_special(key, size));
    if (result == TEXT_FOLDED) return size;
    memcpy(key, label, label_size);
    return label_size;
}

static bool has_padded_or_special_label(const Rows *labels) {
    for (size_t row = 0; row < labels->end_row; row++) {
        const uint8_t *label = (const uint8_t *)labels->elements + get_offset(labels, row);
        size_t size = get_offset(labels, row + 1) - get_offset(labels, row);
        if (size > 0 && (is_space(label[0]) || is_space(label[size - 1]) || may_be_special(label, size)))
            return true;
    }
    return false;
}

MULTIVERSIONED FoldResult fold_unit_labels(const Rows *labels, const uint16_t *fold_table, FoldedKeys keys) {
    const uint8_t *elements = (const uint8_t *)labels->elements;
    uint8_t all_bits = 0, has_upper_case = 0;
    for (size_t index = get_offset(labels, 0), end = get_offset(labels, labels->end_row); index < end;
         index++) {
        all_bits |= elements[index];
        has_upper_case |= is_upper_case(elements[index]);
    }
    bool is_ascii = all_bits < 0x80;
    if (is_ascii && !has_upper_case && !has_padded_or_special_label(labels)) return KEYS_UNCHANGED;
    size_t key_offset = 0, irregular_count = 0;
    keys.offsets[0] = 0;
    for (size_t row = 0; row < labels->end_row; row++) {
        size_t offset = get_offset(labels, row);
        size_t size = get_status(labels, row) == ROW_USED ? get_offset(labels, row + 1) - offset : 0;
        key_offset += fold_label(elements + offset, size, is_ascii, fold_table,
                                 (uint8_t *)keys.elements + key_offset, &keys.is_irregular[row]);
        keys.offsets[row + 1] = (int64_t)key_offset;
        irregular_count += keys.is_irregular[row];
    }
    /* A few random binary labels are UTF-8 by chance, which does not justify building the table. */
    bool needs_table = !is_ascii && fold_table == NULL && irregular_count > labels->end_row / 64;
    return needs_table ? KEYS_NEED_FOLD_TABLE : KEYS_FOLDED;
}
