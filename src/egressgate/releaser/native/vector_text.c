/* Every value is correctly rounded, as pyarrow's are, so it does not matter which of the two reads a cell. */
#include "vector_text.h"

#include "text_functions.h"

enum { MAX_EXACT_POWER = 27, MAX_DIGIT_COUNT = 19, MAX_NUMBER_SIZE_BYTES = 64, MAX_EXPONENT = 9999 };

typedef unsigned __int128 UInt128;

/* Each is below 2^63. */
static const uint64_t POWERS_OF_5[MAX_EXACT_POWER + 1] = {
    1, 5, 25, 125, 625, 3125, 15625, 78125, 390625, 1953125, 9765625, 48828125, 244140625, 1220703125,
    6103515625, 30517578125, 152587890625, 762939453125, 3814697265625, 19073486328125, 95367431640625,
    476837158203125, 2384185791015625, 11920928955078125, 59604644775390625, 298023223876953125,
    1490116119384765625, 7450580596923828125,
};

static double get_power_of_2(int exponent) {
    uint64_t bits = (uint64_t)(1023 + exponent) << 52;
    double value;
    memcpy(&value, &bits, sizeof bits);
    return value;
}

/* Return `significand` times 10^`exponent`. The integer arithmetic is exact, so only the cast rounds. */
static double scale_significand(uint64_t significand, int exponent) {
    if (significand == 0) return 0;
    if (exponent >= 0) return (double)((UInt128)significand * POWERS_OF_5[exponent]) * get_power_of_2(exponent);
    int shift = __builtin_clzll(significand), divisor_shift = __builtin_clzll(POWERS_OF_5[-exponent]);
    uint64_t divisor = POWERS_OF_5[-exponent] << divisor_shift;
    UInt128 dividend = (UInt128)(significand << shift) << 62;
    uint64_t quotient = (uint64_t)(dividend / divisor); /* It has 62 or 63 bits. */
    quotient |= (uint64_t)dividend != quotient * divisor; /* A remainder breaks a tie. */
    return (double)(int64_t)quotient * get_power_of_2(exponent + divisor_shift - shift - 62);
}

/* Append digits to `value`, which may overflow, and return their end. */
static inline const char *read_digits(const char *text, const char *end, uint64_t *value) {
    for (uint64_t word; PY_LITTLE_ENDIAN && end - text >= 8; text += 8) {
        memcpy(&word, text, sizeof word);
        uint64_t digits = word - UINT64_C(0x3030303030303030);
        if ((digits | (word + UINT64_C(0x4646464646464646))) & UINT64_C(0x8080808080808080)) break;
        digits = (digits * 10 + (digits >> 8)) & UINT64_C(0x00ff00ff00ff00ff);
        digits = (digits * 100 + (digits >> 16)) & UINT64_C(0x0000ffff0000ffff);
        *value = *value * 100000000 + (uint32_t)(digits * 10000 + (digits >> 32));
    }
    for (; text < end && (uint8_t)(*text - '0') < 10; text++) *value = *value * 10 + (uint64_t)(*text - '0');
    return text;
}

static size_t count_significant_digits(const char *text, const char *end) {
    while (text < end && (*text == '0' || *text == '.')) text++;
    return (size_t)(end - text) - (memchr(text, '.', (size_t)(end - text)) != NULL);
}

/* `strtod` gets no decimal point, which would depend on the locale. */
static double convert_long_number(const char *text, const char *end, int exponent) {
    char buffer[MAX_NUMBER_SIZE_BYTES + 16], *next = buffer;
    for (; text < end; text++) {
        if (*text != '.') *next++ = *text;
    }
    snprintf(next, 16, "e%d", exponent);
    return strtod(buffer, NULL);
}

/* Return the end of the number at `text`, or NULL if there is no plain one. */
static const char *read_number(const char *text, const char *end, double *value) {
    if (text == end) return NULL;
    bool is_negative = *text == '-';
    uint64_t significand = 0, magnitude = 0;
    const char *start = text + is_negative, *point = read_digits(start, end, &significand);
    bool has_point = point < end && *point == '.';
    const char *digits_end = text = has_point ? read_digits(point + 1, end, &significand) : point;
    if (point == start || text - start > MAX_NUMBER_SIZE_BYTES) return NULL;
    int exponent = -(int)(text - point - has_point);
    if (end - text > 1 && (*text == 'e' || *text == 'E')) {
        const char *sign = text + 1, *first = sign + (*sign == '-' || *sign == '+');
        text = read_digits(first, end, &magnitude);
        if (text == first || text - first > MAX_DIGIT_COUNT || magnitude > MAX_EXPONENT) return NULL;
        exponent += *sign == '-' ? -(int)magnitude : (int)magnitude;
    }
    bool is_exact = abs(exponent) <= MAX_EXACT_POWER &&
                    (digits_end - start - has_point <= MAX_DIGIT_COUNT ||
                     count_significant_digits(start, digits_end) <= MAX_DIGIT_COUNT);
    *value = is_exact ? scale_significand(significand, exponent)
                      : convert_long_number(start, digits_end, exponent);
    *value *= 1 - 2 * is_negative;
    return text;
}

/* Write the elements of one cell, and return their end, or NULL if the cell is not a plain vector. */
static UnalignedFloat64 *read_vector(const char *text, const char *end, UnalignedFloat64 *values) {
    if (end - text >= 2 && text[0] == '[' && end[-1] == ']') text++, end--;
    for (double value; (text = read_number(text, end, &value)) != NULL;) {
        *values++ = value;
        if (text == end) return values;
        if (*text++ != ',') break;
        text += text < end && *text == ' ';
    }
    return NULL;
}

static bool read_vectors(const Rows *cells, UnalignedFloat64 *values, UnalignedInt64 *offsets) {
    UnalignedFloat64 *next = values;
    offsets[0] = 0;
    for (size_t row = 0; row < cells->end_row; offsets[++row] = next - values) {
        if (get_status(cells, row) != ROW_USED) continue;
        const char *elements = cells->elements;
        next = read_vector(elements + get_offset(cells, row), elements + get_offset(cells, row + 1), next);
        if (next == NULL) return false;
    }
    return true;
}

/* Each element but the first of its row follows a comma. */
static size_t get_max_element_count(const Rows *cells) {
    size_t start = get_offset(cells, 0), end = get_offset(cells, cells->end_row);
    return cells->end_row + count_occurrences(cells->elements + start, end - start, ',');
}

PyObject *parse_plain_vectors(PyObject *Py_UNUSED(module), PyObject *argument) {
    Views views = {0};
    Rows cells;
    PyObject *values = NULL, *offsets = NULL, *result = NULL;
    if (parse_rows(&views, argument, "B", 0, &cells) &&
        require(is_valid_rows(&cells), "an offset or a row status is out of range") &&
        (values = PyBytes_FromStringAndSize(NULL, (Py_ssize_t)(8 * get_max_element_count(&cells)))) != NULL &&
        (offsets = PyBytes_FromStringAndSize(NULL, (Py_ssize_t)(8 * (cells.end_row + 1)))) != NULL) {
        bool is_plain;
        Py_BEGIN_ALLOW_THREADS
        is_plain = read_vectors(&cells, (UnalignedFloat64 *)PyBytes_AS_STRING(values),
                                (UnalignedInt64 *)PyBytes_AS_STRING(offsets));
        Py_END_ALLOW_THREADS
        result = is_plain ? PyTuple_Pack(2, values, offsets) : Py_NewRef(Py_None);
    }
    Py_XDECREF(values);
    Py_XDECREF(offsets);
    release_views(&views);
    return result;
}
