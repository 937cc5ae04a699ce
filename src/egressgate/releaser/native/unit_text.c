#define _GNU_SOURCE
#include "unit_text.h"

#include <float.h>
#include <stdio.h>

#include "time_text.h"

/* `may_be_special` must hold for each of these. */
static const Span NULL_MARKERS[] = {
    SPAN("NA"),   SPAN("N/A"),  SPAN("n/a"),  SPAN("#N/A"),   SPAN("<NA>"),   SPAN("\\N"),
    SPAN("NULL"), SPAN("Null"), SPAN("null"), SPAN("(null)"), SPAN("<null>"), SPAN("NONE"),
    SPAN("None"), SPAN("none"), SPAN("NAN"),  SPAN("NaN"),    SPAN("nan"),    SPAN("NaT"),
    SPAN("\\\\N"), /* Snowflake escapes the backslash of its marker. */
};
static const Span SUMMARY_LABELS[] = {SPAN("total"), SPAN("totals"), SPAN("subtotal"), SPAN("grand total")};

/* A spreadsheet rounds an integer of 12 or more digits to 6, as in 1.23457E+11. */
enum { SPREADSHEET_MIN_EXPONENT = 11, SPREADSHEET_DIGIT_COUNT = 6, MIN_EXPONENT = -40 };
enum { MAX_SMALL_DECIMAL_EXPONENT = -7 }; /* Python and Arrow print a larger decimal without an exponent. */
#define FLOAT64_INTEGER_LIMIT (UINT64_C(1) << 53)

bool is_utf8(Span span) {
    const uint8_t *text = (const uint8_t *)span.start, *end = text + span.size_bytes;
    while (text < end) {
        uint8_t lead = *text++;
        if (lead < 0x80) continue;
        int count = 1 + (lead >= 0xe0) + (lead >= 0xf0);
        if (lead < 0xc2 || lead > 0xf4 || end - text < count) return false;
        /* These bounds exclude overlong forms, surrogates and code points above U+10FFFF. */
        if (*text < (lead == 0xe0 ? 0xa0 : lead == 0xf0 ? 0x90 : 0x80)) return false;
        if (*text > (lead == 0xed ? 0x9f : lead == 0xf4 ? 0x8f : 0xbf)) return false;
        for (; count > 0; count--) {
            if ((*text++ & 0xc0) != 0x80) return false;
        }
    }
    return true;
}

/* `first_letter` is the digit for 10. */
static int decode_hex_digit(char digit, char first_letter) {
    if (is_digit(digit)) return digit - '0';
    return digit >= first_letter && digit < first_letter + 6 ? digit - first_letter + 10 : -1;
}

static bool decode_hex_pair(const char *digits, char first_letter, char *output) {
    int high = decode_hex_digit(digits[0], first_letter), low = decode_hex_digit(digits[1], first_letter);
    *output = (char)(high * 16 + low);
    return high >= 0 && low >= 0;
}

/* Decode PostgreSQL's notation. `text` is not empty. */
static Span unescape_bytes(Span text, char *output) {
    if (text.size_bytes % 2 != 0 || memcmp(text.start, "\\x", 2) != 0) return text;
    Span bytes = {output, text.size_bytes / 2 - 1};
    for (size_t index = 0; index < bytes.size_bytes; index++) {
        if (!decode_hex_pair(text.start + 2 * index + 2, 'a', output + index)) return text;
    }
    return bytes;
}

static Span decode_bytes_literal(Span text, char *output) {
    static const char LETTERS[] = "\\'tnr", BYTES[] = "\\'\t\n\r";
    char *next = output;
    for (const char *start = text.start + 2, *end = text.start + text.size_bytes - 1; start < end; start++, next++) {
        if ((*next = *start) != '\\') continue;
        const char *letter = ++start < end ? memchr(LETTERS, *start, sizeof LETTERS - 1) : NULL;
        if (letter != NULL) {
            *next = BYTES[letter - LETTERS];
        } else {
            if (end - start < 3 || *start != 'x' || !decode_hex_pair(start + 1, 'a', next)) return text;
            start += 2;
        }
    }
    return make_span(output, next);
}

Span decode_blob_text(Span text, char *output) {
    if (is_bytes_literal(text)) return decode_bytes_literal(text, output);
    Span bytes = unescape_bytes(text, output);
    if (bytes.start == output) return bytes;
    char *next = output;
    for (const char *start = text.start, *end = start + text.size_bytes; start < end; start++, next++) {
        if ((*next = *start) != '\\') continue;
        if (end - start < 4 || start[1] != 'x' || !decode_hex_pair(start + 2, 'A', next)) return text;
        start += 3;
    }
    return make_span(output, next);
}

bool is_binary_uuid(Span label) {
    const uint8_t *bytes = (const uint8_t *)label.start;
    uint8_t all_bits = 0; /* This loop is vectorised, unlike that of `is_utf8`. */
    for (size_t index = 0; index < UUID_SIZE_BYTES; index++) all_bits |= bytes[index];
    if (bytes[0] == 0 || (all_bits >= 0x80 && !is_utf8(label))) return true;
    if ((bytes[8] & 0xc0) != 0x80) return false; /* The variant of RFC 9562, which no ASCII text has. */
    for (size_t index = 0; index < UUID_SIZE_BYTES; index++) {
        if (bytes[index] < ' ' && !is_space(label.start[index])) return true;
    }
    return false;
}

bool may_be_binary_uuid(Span label) {
    const uint8_t *bytes = (const uint8_t *)label.start;
    for (size_t index = 0; index < UUID_SIZE_BYTES; index++) {
        if (bytes[index] < ' ' || bytes[index] == 0x7f) return true;
    }
    return (bytes[8] & 0xc0) == 0x80 && bytes[6] >> 4 <= 8; /* The variant and a version of RFC 9562. */
}

Span format_uuid(Span bytes, char *output) {
    static const char DIGITS[] = "0123456789abcdef";
    char *next = output;
    for (size_t index = 0; index < UUID_SIZE_BYTES; index++) {
        if (index >= 4 && index <= 10 && index % 2 == 0) *next++ = '-';
        *next++ = DIGITS[(uint8_t)bytes.start[index] >> 4];
        *next++ = DIGITS[bytes.start[index] & 15];
    }
    return make_span(output, next);
}

static const char *skip_digits(const char *text, const char *end) {
    while (text < end && is_digit(*text)) text++;
    return text;
}

/* `point` is the end of the integer digits of `number`. */
static Span trim_fraction(Span number, const char *point) {
    const char *end = number.start + number.size_bytes;
    while (end > point && (end[-1] == '0' || end[-1] == '.')) end--;
    bool is_negative_zero = end - number.start == 2 && memcmp(number.start, "-0", 2) == 0;
    return make_span(number.start + is_negative_zero, end);
}

/* Expand a number that has one integer digit, at `digit`, and whose exponent letter is at `letter`. */
static bool expand_exponent(Span *text, const char *digit, const char *letter, bool is_normalized, char *output) {
    const char *end = text->start + text->size_bytes, sign = letter[1];
    const char *first = letter + 1 + (sign == '+' || sign == '-');
    if (first == end || end - first > 3 || skip_digits(first, end) != end) return true;
    int digit_count = letter == digit + 1 ? 1 : (int)(letter - digit - 1), exponent = 0;
    /* Unlike 1e+05 and 1e-05, the labels 1e5 and 1e-5 are more likely identifiers than printed floats. But a small
     * decimal is printed as 1E-7, so that shares the normalized text of its value. */
    bool may_be_identifier = digit_count == 1 && sign != '+' && (sign != '-' || *first != '0');
    for (; first < end; first++) exponent = exponent * 10 + (sign == '-' ? '0' - *first : *first - '0');
    if (may_be_identifier && !(is_normalized && exponent <= MAX_SMALL_DECIMAL_EXPONENT)) return true;
    if (exponent < MIN_EXPONENT) return true;
    if (sign == '+' && digit_count <= SPREADSHEET_DIGIT_COUNT && exponent >= SPREADSHEET_MIN_EXPONENT)
        return false;
    char *next = output, *point = NULL;
    uint64_t integer = 0;
    if (*text->start == '-') *next++ = '-';
    for (int index = exponent < 0 ? exponent : 0; index < digit_count || index <= exponent; index++) {
        *next++ = index < 0 || index >= digit_count ? '0' : digit[index + (index > 0)];
        if (index <= exponent && (integer = integer * 10 + (uint64_t)(next[-1] - '0')) >= FLOAT64_INTEGER_LIMIT)
            return false;
        if (index == exponent) *(point = next++) = '.';
    }
    *text = trim_fraction(make_span(output, next), point);
    return true;
}

/* `point` is the end of the integer digits of `number`, which has no exponent. */
static Span canonicalize_fraction(Span number, const char *point, bool is_normalized, char *output) {
    Span trimmed = trim_fraction(number, point);
    size_t point_index = (size_t)(point - trimmed.start);
    if (trimmed.size_bytes == point_index) return trimmed;
    if (!is_normalized) return number;
    if (trimmed.size_bytes == point_index + 1) {
        /* Only the file's dialect can show that 1,000 is the integer 1. */
        const char *digit = number.start + (*number.start == '-');
        bool may_group_digits = number.size_bytes == point_index + 4 && point - digit <= 3 && *digit != '0';
        return may_group_digits ? number : trim_fraction(make_span(number.start, point), point);
    }
    if (*point == '.') return trimmed;
    trimmed.start = memcpy(output, trimmed.start, trimmed.size_bytes);
    output[point_index] = '.';
    return trimmed;
}

bool canonicalize_text(Span *text, bool is_normalized, char *output) {
    if (text->size_bytes == 0) return true;
    if (*text->start == '\\') {
        /* Bytes that are UTF-8 are spelled as that text, so only the escapes of other bytes name them. */
        Span bytes = unescape_bytes(*text, output);
        if (!is_utf8(bytes))
            *text = bytes.size_bytes == UUID_SIZE_BYTES ? format_uuid(bytes, output + UUID_SIZE_BYTES) : bytes;
        return true;
    }
    const char *end = text->start + text->size_bytes, *digit = text->start + (*text->start == '-');
    const char *point = skip_digits(digit, end);
    if (point < end && (*point == '-' || *point == ':')) {
        *text = canonicalize_time(*text, output);
        return true;
    }
    if (point == digit && end - point > 1 && *point == '.' && skip_digits(point + 1, end) == end) {
        /* DuckDB omits the leading zero of a decimal whose scale equals its precision. */
        char *output_point = mempcpy(output, text->start, (size_t)(digit - text->start));
        *output_point++ = '0';
        Span number = make_span(output, mempcpy(output_point, point, (size_t)(end - point)));
        *text = canonicalize_fraction(number, output_point, is_normalized, output);
        return true;
    }
    if (point == digit || (*digit == '0' && point > digit + 1)) return true;
    const char *letter = point < end && (*point == '.' || *point == ',') ? skip_digits(point + 1, end) : point;
    if (letter == point + 1) return true;
    if (letter == end) *text = canonicalize_fraction(*text, point, is_normalized, output);
    bool has_exponent = end - letter > 1 && (*letter == 'e' || *letter == 'E');
    return !has_exponent || point != digit + 1 || *digit == '0' ||
           expand_exponent(text, digit, letter, is_normalized, output);
}

bool parse_integer(Span *text, char *output) {
    if (text->size_bytes == 0) return false;
    const char *end = text->start + text->size_bytes, *digit = text->start + (*text->start == '-' || *text->start == '+');
    if (digit == end || skip_digits(digit, end) != end) return false;
    while (digit < end - 1 && *digit == '0') digit++;
    if (*text->start != '-' || *digit == '0') {
        *text = make_span(digit, end);
    } else {
        *output = '-';
        *text = make_span(output, mempcpy(output + 1, digit, (size_t)(end - digit)));
    }
    return true;
}

static Span remove_affixes(Span text, Span prefix, Span suffix) {
    if (text.size_bytes < prefix.size_bytes + suffix.size_bytes) return text;
    const char *end = text.start + text.size_bytes - suffix.size_bytes;
    bool has_affixes =
        memcmp(text.start, prefix.start, prefix.size_bytes) == 0 && memcmp(end, suffix.start, suffix.size_bytes) == 0;
    return has_affixes ? make_span(text.start + prefix.size_bytes, end) : text;
}

bool parse_uuid(Span *text, char *output) {
    enum { DIGIT_COUNT = 2 * UUID_SIZE_BYTES, TEXT_SIZE_BYTES = DIGIT_COUNT + 4 };
    Span digits = remove_affixes(*text, (Span)SPAN("{"), (Span)SPAN("}"));
    digits = remove_affixes(digits, (Span)SPAN("urn:uuid:"), (Span)SPAN(""));
    digits = remove_affixes(digits, (Span)SPAN("0x"), (Span)SPAN(""));
    bool has_hyphens = digits.size_bytes == TEXT_SIZE_BYTES, is_valid = true;
    if (!has_hyphens && digits.size_bytes != DIGIT_COUNT) return false;
    for (size_t index = 0; index < TEXT_SIZE_BYTES; index++) {
        bool is_hyphen = index == 8 || index == 13 || index == 18 || index == 23;
        char character = output[index] = is_hyphen && !has_hyphens ? '-' : *digits.start++;
        is_valid &= is_hyphen ? character == '-' : is_digit(character) | ((uint8_t)(character - 'a') < 6);
    }
    if (is_valid) *text = (Span){output, TEXT_SIZE_BYTES};
    return is_valid;
}

bool may_be_rounded_integer(Span text, bool is_delimited) {
    if (text.size_bytes <= DBL_DECIMAL_DIG) return false;
    const char *end = text.start + text.size_bytes, *digit = text.start + (*text.start == '-');
    const char *point = skip_digits(digit, end), *zeros = end;
    if (end - point < 2 || (*point != '.' && *point != ',') || *digit == '0') return false;
    if (end - point > 2 && !is_delimited) return false;
    while (zeros[-1] == '0') zeros--;
    size_t digit_count = (size_t)(point - digit);
    char digits[DBL_MAX_10_EXP + 2] = {0}, float_digits[sizeof digits];
    if (zeros != point + 1 || digit_count >= sizeof digits) return false;
    double value = strtod(memcpy(digits, digit, digit_count), NULL);
    if (value < (double)FLOAT64_INTEGER_LIMIT) return false;
    /* A writer of the shortest digits pads them with zeros, as in 1234567890123456800.0. */
    if (end - point == 2 && digit_count - strspn(digits + DBL_DECIMAL_DIG, "0") == DBL_DECIMAL_DIG && point[-1] == '0')
        return true;
    snprintf(float_digits, sizeof float_digits, "%.0f", value);
    return strcmp(digits, float_digits) == 0;
}

UnitFault find_marker(Span label, Span normalized) {
    if (memchr(label.start, 0xef, label.size_bytes) && memmem(label.start, label.size_bytes, u8"\ufffd", 3))
        return UNIT_INVALID_ENCODING;
    if (!may_be_special(normalized) || (uint8_t)*normalized.start >= 0x80) return UNIT_USABLE;
    for (size_t index = 0; index < sizeof NULL_MARKERS / sizeof *NULL_MARKERS; index++) {
        Span marker = NULL_MARKERS[index];
        if (equals_ignoring_case(normalized, marker) &&
            memmem(label.start, label.size_bytes, marker.start, marker.size_bytes) != NULL) {
            return UNIT_NULL_MARKER;
        }
    }
    for (size_t index = 0; index < sizeof SUMMARY_LABELS / sizeof *SUMMARY_LABELS; index++) {
        if (equals_ignoring_case(normalized, SUMMARY_LABELS[index])) return UNIT_SUMMARY;
    }
    return UNIT_USABLE;
}
