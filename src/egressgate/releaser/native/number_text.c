#include "number_text.h"

#include <math.h>

#include "text_functions.h"

/* The midpoint of two doubles has fewer significant digits than MAX_DECISIVE_DIGIT_COUNT. */
enum { MAX_EXACT_POWER = 27, MAX_DIGIT_COUNT = 19, MAX_DECISIVE_DIGIT_COUNT = 800 };
#define MAX_EXPONENT (INT64_C(1) << 48)

typedef struct {
    size_t max_length; /* Of a vector, or 0 if cells are scalars. */
    bool has_decimal_point;
    bool has_decimal_comma; /* With both marks, a comma that could separate thousands is neither. */
} NumberFormat;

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

static size_t count_significant_digits(const char *text, const char *mark, const char *end) {
    while (text < end && (*text == '0' || text == mark)) text++;
    return (size_t)(end - text) - (text < mark && mark < end);
}

/* `strtod` gets no decimal mark, which would depend on the locale. */
static double convert_long_number(const char *text, const char *end, int64_t exponent) {
    char buffer[MAX_DECISIVE_DIGIT_COUNT + 32] = "0";
    size_t size_bytes = 1;
    for (; text < end; text++) {
        if (!is_digit(*text) || (*text == '0' && size_bytes == 1)) continue;
        if (size_bytes < MAX_DECISIVE_DIGIT_COUNT) {
            buffer[size_bytes++] = *text;
        } else {
            buffer[size_bytes - 1] |= *text != '0'; /* A further digit can only break a tie. */
            exponent++;
        }
    }
    snprintf(buffer + size_bytes, 32, "e%lld", (long long)exponent);
    return strtod(buffer, NULL);
}

/* `mark` follows the digits from `start`. */
static bool is_decimal_mark(const NumberFormat *format, const char *start, const char *mark, const char *end) {
    if (*mark == '.') return format->has_decimal_point;
    if (*mark != ',' || !format->has_decimal_comma) return false;
    bool may_group_digits = mark > start && mark - start <= 3 && *start != '0' && end - mark == 4 &&
                            is_digit(mark[1]) && is_digit(mark[2]);
    return !format->has_decimal_point || !may_group_digits;
}

/* Return the end of the decimal number at `text`, or NULL if there is none. */
static inline const char *read_number(const NumberFormat *format, const char *text, const char *end,
                                      double *value) {
    if (text == end) return NULL;
    bool is_negative = *text == '-';
    uint64_t significand = 0;
    const char *start = text + (is_negative | (*text == '+')), *mark = read_digits(start, end, &significand);
    bool has_mark = mark < end && is_decimal_mark(format, start, mark, end);
    const char *digits_end = text = has_mark ? read_digits(mark + 1, end, &significand) : mark;
    if (text - start == has_mark) return NULL;
    int64_t exponent = -(text - mark - has_mark), magnitude = 0;
    if (end - text > 1 && (*text == 'e' || *text == 'E')) {
        const char *sign = text + 1, *first = sign + (*sign == '-' || *sign == '+');
        for (text = first; text < end && is_digit(*text); text++)
            magnitude = magnitude < MAX_EXPONENT ? magnitude * 10 + (*text - '0') : magnitude;
        if (text == first) return NULL;
        exponent += *sign == '-' ? -magnitude : magnitude;
    }
    bool is_exact = llabs(exponent) <= MAX_EXACT_POWER &&
                    (digits_end - start - has_mark <= MAX_DIGIT_COUNT ||
                     count_significant_digits(start, mark, digits_end) <= MAX_DIGIT_COUNT);
    *value = is_exact ? scale_significand(significand, (int)exponent)
                      : convert_long_number(start, digits_end, exponent);
    *value *= 1 - 2 * is_negative;
    return text;
}

/* Elements */

static const struct {
    Span text;
    RowStatus status;
    double value;
} WORDS[] = {
    {SPAN(""), ROW_NULL_VALUE, 0}, {SPAN("null"), ROW_NULL_VALUE, 0},
    {SPAN("true"), ROW_USED, 1}, {SPAN("false"), ROW_USED, 0},
    {SPAN("t"), ROW_USED, 1}, {SPAN("f"), ROW_USED, 0},
    {SPAN("nan"), ROW_NON_FINITE, 0}, {SPAN("inf"), ROW_NON_FINITE, 0},
    {SPAN("infinity"), ROW_NON_FINITE, 0}, {SPAN("na"), ROW_NULL_VALUE, 0},
    {SPAN("n/a"), ROW_NULL_VALUE, 0}, {SPAN("none"), ROW_NULL_VALUE, 0},
    {SPAN("\\n"), ROW_NULL_VALUE, 0}, {SPAN("<na>"), ROW_NULL_VALUE, 0},
    {SPAN("#n/a"), ROW_NULL_VALUE, 0}, {SPAN("\\\\n"), ROW_NULL_VALUE, 0},
};

static bool is_whitespace(char character) {
    return character == ' ' || character == '\t' || character == '\r' || character == '\n';
}

/* Return the size of the padding at the start of `span`, or at its end. JSON strings keep their quotes. */
static size_t get_padding_size(Span span, bool is_at_end) {
    if (span.size_bytes == 0) return 0;
    const char *end = span.start + span.size_bytes, character = is_at_end ? end[-1] : *span.start;
    if ((uint8_t)character < 0x80) return is_whitespace(character) || character == '"';
    if (span.size_bytes >= 2 && memcmp(is_at_end ? end - 2 : span.start, u8"\u00a0", 2) == 0) return 2;
    return span.size_bytes >= 3 && memcmp(is_at_end ? end - 3 : span.start, u8"\u3000", 3) == 0 ? 3 : 0;
}

static Span trim_padding(Span span) {
    for (size_t size_bytes; (size_bytes = get_padding_size(span, false)); span.start += size_bytes)
        span.size_bytes -= size_bytes;
    for (size_t size_bytes; (size_bytes = get_padding_size(span, true));) span.size_bytes -= size_bytes;
    return span;
}

/* A list of NumPy 2 scalars is written as [np.float64(0.5), ...]. `trim_brackets` takes the last bracket. */
static Span unwrap_numpy_scalar(Span span) {
    if (span.size_bytes < 3 || memcmp(span.start, "np.", 3) != 0) return span;
    const char *opening = memchr(span.start, '(', span.size_bytes), *end = span.start + span.size_bytes;
    return opening == NULL ? span : make_span(opening + 1, end - (end[-1] == ')'));
}

/* `element` becomes the text that was judged, without its padding. */
static RowStatus read_element(const NumberFormat *format, Span *element, double *value) {
    Span word = *element = unwrap_numpy_scalar(trim_padding(*element));
    const char *end = word.start + word.size_bytes;
    if (word.size_bytes > 0 && read_number(format, word.start, end, value) == end) return ROW_USED;
    bool has_sign = word.size_bytes > 0 && (*word.start == '-' || *word.start == '+');
    word = make_span(word.start + has_sign, end);
    for (size_t index = 0; index < sizeof WORDS / sizeof *WORDS; index++) {
        if (!equals_ignoring_case(word, WORDS[index].text)) continue;
        *value = WORDS[index].value;
        return has_sign && WORDS[index].status != ROW_NON_FINITE ? ROW_NOT_A_NUMBER : WORDS[index].status;
    }
    return ROW_NOT_A_NUMBER;
}

/* Read 1,234.5 or 1,234,567 if `mark` is a point. A single separator, as in 1,234, may be a decimal mark. */
static bool read_grouped_number(Span cell, char mark, double *value) {
    char number[64], *next = number, separator = mark == '.' ? ',' : '.';
    if (cell.size_bytes == 0 || cell.size_bytes > sizeof number) return false;
    const char *text = cell.start, *end = text + cell.size_bytes, *first = text + (*text == '-' || *text == '+');
    while (text < end && (text < first || is_digit(*text))) *next++ = *text++;
    if (text == first || text - first > 3 || *first == '0') return false;
    size_t group_count = 0;
    for (; end - text >= 4 && *text == separator; text += 4, next += 3, group_count++) {
        if (!is_digit(text[1]) || !is_digit(text[2]) || !is_digit(text[3])) return false;
        memcpy(next, text + 1, 3);
    }
    if (end - text > 1 && *text == mark && group_count > 0) {
        for (*next++ = '.', text++; text < end && is_digit(*text);) *next++ = *text++;
    } else if (group_count < 2) {
        return false;
    }
    return text == end && read_number(&(NumberFormat){.has_decimal_point = true}, number, next, value) == next;
}

static RowStatus read_scalar(const NumberFormat *format, Span *cell, double *value) {
    RowStatus status = read_element(format, cell, value);
    if (status != ROW_NOT_A_NUMBER) return status;
    /* With both marks, 1.234,5 must stay an anomaly: it shows that the file's 1.234 is misread. */
    return read_grouped_number(*cell, format->has_decimal_point ? '.' : ',', value) ? ROW_USED : status;
}

/* Vectors, such as `[1, 2]`, `{1,2}`, `[1. 2.]` or `1;2` */

static Span trim_brackets(Span cell) {
    static const char characters[] = "[]{}() \t\r\n\"";
    const char *start = cell.start, *end = start + cell.size_bytes;
    while (start < end && memchr(characters, *start, sizeof characters - 1)) start++;
    while (start < end && memchr(characters, end[-1], sizeof characters - 1)) end--;
    return make_span(start, end);
}

/* Spaces and semicolons separate elements only in a cell that has no comma. */
static bool is_separator(char character, bool has_comma) {
    return has_comma ? character == ',' : is_whitespace(character) || character == ';';
}

/* Write up to `max_length` elements. If one is unusable, `cell` becomes its text. */
static RowStatus read_vector(const NumberFormat *format, Span *cell, UnalignedFloat64 *values, size_t *length) {
    Span content = trim_brackets(*cell);
    if (content.size_bytes == 0) return ROW_NULL_VALUE;
    const char *text = content.start, *end = text + content.size_bytes;
    bool has_comma = memchr(text, ',', content.size_bytes) != NULL, is_list = *cell->start == '[';
    for (size_t index = 0; index < format->max_length; index++) {
        double value;
        const char *next = read_number(format, text + (text < end && *text == ' '), end, &value);
        if (next == NULL || (next < end && !is_separator(*next, has_comma))) {
            for (next = text; next < end && !is_separator(*next, has_comma);) next++;
            *cell = make_span(text, next);
            RowStatus status = read_element(format, cell, &value);
            /* As in a typed list, a null element makes a vector non-finite. */
            if (status == ROW_NULL_VALUE && (is_list || index > 0 || next < end)) status = ROW_NON_FINITE;
            if (status != ROW_USED && status != ROW_NON_FINITE) return status;
            if (status == ROW_NON_FINITE) value = NAN;
        }
        values[index] = value;
        *length = index + 1;
        if (next == end) return ROW_USED;
        for (text = next + 1; !has_comma && text < end && is_separator(*text, false);) text++;
    }
    return ROW_WRONG_LENGTH;
}

/* Columns */

typedef struct {
    NumberFormat format;
    Rows cells;
    Py_buffer packed_values, packed_starts, packed_lengths; /* A row with a packed length ignores its cell. */
    UnalignedFloat64 *values;
    UnalignedInt64 *offsets;
    uint8_t *statuses;
    size_t skipped_count;
    TextColumn unreadable; /* The element at fault in each row that has ROW_NOT_A_NUMBER. */
} NumberColumn;

static size_t get_packed_item(const Py_buffer *items, size_t row) {
    return row < (size_t)items->len / 8 ? (size_t)((const UnalignedInt64 *)items->buf)[row] : 0;
}

/* Return an upper bound, or -1 if a packed vector is out of range. */
static Py_ssize_t count_values(const NumberColumn *column) {
    size_t count = 0, max_length = column->format.max_length, limit = (size_t)column->packed_values.len / 8;
    if (max_length == 0) return (Py_ssize_t)column->cells.end_row;
    for (size_t row = 0; row < column->cells.end_row; row++) {
        size_t length = get_packed_item(&column->packed_lengths, row);
        if (length > limit || get_packed_item(&column->packed_starts, row) > limit - length) return -1;
        if (length == 0) length = get_cell(&column->cells, row).size_bytes + 1; /* Elements may be empty. */
        count += length < max_length ? length : max_length;
    }
    return (Py_ssize_t)count;
}

static RowStatus read_cell(NumberColumn *column, size_t row, UnalignedFloat64 *values, size_t *length) {
    if ((*length = get_packed_item(&column->packed_lengths, row)) > 0) {
        if (*length > column->format.max_length) return ROW_WRONG_LENGTH;
        const char *packed_values = column->packed_values.buf;
        memcpy(values, packed_values + 8 * get_packed_item(&column->packed_starts, row), 8 * *length);
        return ROW_USED;
    }
    Span cell = get_cell(&column->cells, row);
    RowStatus status;
    if (column->format.max_length > 0) {
        status = read_vector(&column->format, &cell, values, length);
    } else {
        double value = 0;
        status = read_scalar(&column->format, &cell, &value);
        *values = value, *length = 1;
    }
    if (status == ROW_NOT_A_NUMBER) {
        append_bytes(&column->unreadable.cells, cell.start, cell.size_bytes);
        append_offset(&column->unreadable);
    }
    return status;
}

__attribute__((flatten)) static void read_column(NumberColumn *column) {
    size_t value_count = 0, length = 0;
    append_offset(&column->unreadable);
    column->offsets[0] = 0;
    for (size_t row = 0; row < column->cells.end_row; column->offsets[++row] = (int64_t)value_count) {
        RowStatus status = get_status(&column->cells, row);
        if (status == ROW_USED) status = read_cell(column, row, column->values + value_count, &length);
        column->statuses[row] = (uint8_t)status;
        column->skipped_count += status != ROW_USED;
        if (status != ROW_USED && column->format.max_length == 0) column->values[value_count++] = NAN;
        value_count += status == ROW_USED ? length : 0;
    }
}

static PyObject *build_numbers(NumberColumn *column) {
    Py_ssize_t row_count = (Py_ssize_t)column->cells.end_row, value_count = count_values(column);
    PyObject *values = NULL, *offsets = NULL, *statuses = NULL, *result = NULL;
    if (require(value_count >= 0, "a packed vector is out of range") &&
        (values = PyBytes_FromStringAndSize(NULL, 8 * value_count)) != NULL &&
        (offsets = PyBytes_FromStringAndSize(NULL, 8 * (row_count + 1))) != NULL &&
        (statuses = PyBytes_FromStringAndSize(NULL, row_count)) != NULL) {
        column->values = (UnalignedFloat64 *)PyBytes_AS_STRING(values);
        column->offsets = (UnalignedInt64 *)PyBytes_AS_STRING(offsets);
        column->statuses = (uint8_t *)PyBytes_AS_STRING(statuses);
        Py_BEGIN_ALLOW_THREADS
        read_column(column);
        Py_END_ALLOW_THREADS
        result = Py_BuildValue("OOO(NN)", values, offsets, column->skipped_count ? statuses : Py_None,
                               copy_bytes(column->unreadable.offsets), copy_bytes(column->unreadable.cells));
    }
    Py_XDECREF(values);
    Py_XDECREF(offsets);
    Py_XDECREF(statuses);
    return result;
}

PyObject *parse_numbers(PyObject *Py_UNUSED(module), PyObject *arguments) {
    NumberColumn column = {0};
    PyObject *cells, *result = NULL;
    Py_ssize_t max_length;
    const char *marks;
    if (!PyArg_ParseTuple(arguments, "Ons|y*y*y*", &cells, &max_length, &marks, &column.packed_values,
                          &column.packed_starts, &column.packed_lengths)) {
        return NULL;
    }
    column.format = (NumberFormat){(size_t)max_length, strchr(marks, '.') != NULL, strchr(marks, ',') != NULL};
    Views views = {0};
    if (parse_rows(&views, cells, "B", 0, &column.cells) &&
        require(is_valid_rows(&column.cells), "an offset or a row status is out of range")) {
        result = build_numbers(&column);
    }
    release_views(&views);
    free_text_column(&column.unreadable);
    PyBuffer_Release(&column.packed_values);
    PyBuffer_Release(&column.packed_starts);
    PyBuffer_Release(&column.packed_lengths);
    return result;
}
