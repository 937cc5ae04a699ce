/* Spans of text, and the growing columns that the scanners copy them to. */
#pragma once

#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

typedef struct {
    const char *start;
    size_t size_bytes;
} Span;

#define SPAN(literal) {literal, sizeof literal - 1}

/* A zeroed one is empty. Appending does nothing once an allocation has failed. */
typedef struct {
    char *data;
    size_t size_bytes;
    size_t capacity_bytes;
    bool has_failed;
} ByteVector;

/* Return the address of `size_bytes` bytes of capacity after the content, or NULL. */
static inline char *reserve_bytes(ByteVector *vector, size_t size_bytes) {
    if (vector->size_bytes + size_bytes >= vector->capacity_bytes && !vector->has_failed) {
        size_t capacity_bytes = 2 * (vector->size_bytes + size_bytes) + 1;
        char *larger = realloc(vector->data, capacity_bytes);
        vector->has_failed = larger == NULL;
        if (larger != NULL) vector->data = larger, vector->capacity_bytes = capacity_bytes;
    }
    return vector->has_failed ? NULL : vector->data + vector->size_bytes;
}

static inline void append_bytes(ByteVector *vector, const void *data, size_t size_bytes) {
    char *output = reserve_bytes(vector, size_bytes);
    if (output == NULL || size_bytes == 0) return;
    memcpy(output, data, size_bytes);
    vector->size_bytes += size_bytes;
}

/* The buffers of an Arrow large_string array. */
typedef struct {
    ByteVector cells;
    ByteVector offsets; /* int64_t, one more than the rows. */
} TextColumn;

/* Call this before the first cell, and after each cell. */
static inline void append_offset(TextColumn *column) {
    int64_t offset = (int64_t)column->cells.size_bytes;
    append_bytes(&column->offsets, &offset, sizeof offset);
}

static inline void free_text_column(TextColumn *column) {
    free(column->cells.data);
    free(column->offsets.data);
}

static inline Span make_span(const char *start, const char *end) {
    return (Span){start, (size_t)(end - start)};
}

/* A writer that appends to a compressed file, or a concatenation of files, repeats the mark in the text. */
static inline const char *skip_byte_order_marks(const char *text, const char *end) {
    while (end - text >= 3 && memcmp(text, "\xef\xbb\xbf", 3) == 0) text += 3;
    return text;
}

static inline bool is_digit(char character) {
    return (uint8_t)(character - '0') < 10;
}

static inline bool is_upper_case(char character) {
    return (uint8_t)(character - 'A') < 26;
}

/* Unlike `tolower`, this does not depend on the locale. */
static inline char convert_to_lower_case(char character) {
    return (char)(character | is_upper_case(character) << 5);
}

static inline bool equals_ignoring_case(Span first, Span second) {
    if (first.size_bytes != second.size_bytes) return false;
    for (size_t index = 0; index < first.size_bytes; index++) {
        if (convert_to_lower_case(first.start[index]) != convert_to_lower_case(second.start[index]))
            return false;
    }
    return true;
}
