/* Each row becomes one message, in which every field of variable size follows its size. The message is the same
 * for every file format and column type, and holds nothing of any other row. */
#include "row_keys.h"

#include <math.h>

#include "text_functions.h"

typedef struct {
    Kernel columns; /* Has only the fields that describe the columns of a batch. */
    Batch batch;
    Rows row_ids;
    size_t *max_lengths; /* For each number column. */
    SipHash initial_state;
} RowHasher;

static void add_text(SipHash *state, Span text) {
    siphash_add_word(state, text.size_bytes);
    uint64_t word;
    for (; text.size_bytes >= sizeof word; text.start += sizeof word, text.size_bytes -= sizeof word) {
        memcpy(&word, text.start, sizeof word);
        siphash_add_word(state, word);
    }
    for (word = 0; text.size_bytes > 0;) word = word << 8 | (uint8_t)text.start[--text.size_bytes];
    siphash_add_word(state, word);
}

static double get_number(const Rows *numbers, size_t index) {
    const void *elements = numbers->elements;
    bool is_32_bit = numbers->element_size_bytes == 4;
    if (!numbers->is_integer)
        return is_32_bit ? ((const UnalignedFloat32 *)elements)[index] : ((const UnalignedFloat64 *)elements)[index];
    return is_32_bit ? ((const UnalignedInt32 *)elements)[index] : (double)((const UnalignedInt64 *)elements)[index];
}

/* Add the float64 values that the kernel would sum. All cells that no query can use have the length 0, because
 * formats differ in how they write them. */
static void add_numbers(SipHash *state, Rows numbers, size_t row, size_t max_length) {
    size_t offset = get_offset(&numbers, row), length = get_offset(&numbers, row + 1) - offset;
    bool is_usable = get_status(&numbers, row) == ROW_USED && length <= max_length;
    SipHash next_state = *state;
    siphash_add_word(&next_state, length);
    for (size_t index = 0; is_usable && index < length; index++) {
        double value = get_number(&numbers, offset + index) + 0.0; /* -0.0 becomes 0.0. */
        uint64_t bits;
        memcpy(&bits, &value, sizeof bits);
        siphash_add_word(&next_state, bits);
        is_usable = isfinite(value);
    }
    if (is_usable) {
        *state = next_state;
    } else {
        siphash_add_word(state, 0);
    }
}

static RowKeys hash_row(RowHasher *hasher, size_t row) {
    Batch *batch = &hasher->batch;
    RowKeys keys = {0};
    if (get_status(&batch->units, row) != ROW_USED || get_status(&hasher->row_ids, row) != ROW_USED) return keys;
    SipHash state = hasher->initial_state;
    add_text(&state, get_cell(&batch->units, row));
    /* If a repetition hid a second spelling, the order of the files would decide which one the kernel sees. */
    siphash_add_word(&state, (uint64_t)batch->spelling_hashes[row]);
    add_text(&state, get_cell(&hasher->row_ids, row));
    keys.identity = siphash_compute_digest(state);
    siphash_add_word(&state, 0); /* The keys differ even if the plan reads no cell. */
    for (size_t column = 0; column < hasher->columns.label_column_count; column++)
        siphash_add_word(&state, (uint64_t)get_code(&batch->labels[column], row));
    for (size_t column = 0; column < hasher->columns.number_column_count; column++) {
        while (batch->numbers[column]->end_row <= row) batch->numbers[column]++;
        add_numbers(&state, *batch->numbers[column], row, hasher->max_lengths[column]);
    }
    keys.content = siphash_compute_digest(state);
    keys.identity.low |= 1, keys.content.low |= 1;
    return keys;
}

/* Return the number of rows that have a usable unit and no row ID. */
__attribute__((flatten)) static size_t hash_batch(RowHasher *hasher, RowKeys *keys) {
    size_t missing_count = 0;
    for (size_t row = 0; row < hasher->batch.row_count; row++) {
        keys[row] = hash_row(hasher, row);
        missing_count += keys[row].content.low == 0 && get_status(&hasher->batch.units, row) == ROW_USED;
    }
    return missing_count;
}

static bool parse_columns(Arena *arena, size_t label_column_count, PyObject *max_lengths, RowHasher *hasher) {
    Kernel *columns = &hasher->columns;
    columns->label_column_count = label_column_count;
    columns->number_column_count = (size_t)PyTuple_GET_SIZE(max_lengths);
    if ((columns->label_columns = allocate_array(arena, label_column_count, sizeof(LabelColumn))) == NULL ||
        (hasher->max_lengths = allocate_array(arena, columns->number_column_count, sizeof(size_t))) == NULL) {
        return false;
    }
    for (size_t index = 0; index < label_column_count; index++) columns->label_columns[index].code_count = INT32_MAX;
    for (size_t index = 0; index < columns->number_column_count && !PyErr_Occurred(); index++)
        hasher->max_lengths[index] = PyLong_AsSize_t(PyTuple_GET_ITEM(max_lengths, index));
    return !PyErr_Occurred();
}

static PyObject *build_row_keys(RowHasher *hasher) {
    PyObject *keys = PyBytes_FromStringAndSize(NULL, (Py_ssize_t)(hasher->batch.row_count * sizeof(RowKeys)));
    if (keys == NULL) return NULL;
    size_t missing_count;
    Py_BEGIN_ALLOW_THREADS
    missing_count = hash_batch(hasher, (RowKeys *)PyBytes_AS_STRING(keys));
    Py_END_ALLOW_THREADS
    return Py_BuildValue("Nn", keys, (Py_ssize_t)missing_count);
}

PyObject *hash_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *row_ids, *batch, *max_lengths, *result = NULL;
    const char *secret;
    Py_ssize_t secret_size_bytes;
    int label_column_count;
    if (!PyArg_ParseTuple(arguments, "y#OO!iO!", &secret, &secret_size_bytes, &row_ids, &PyTuple_Type, &batch,
                          &label_column_count, &PyTuple_Type, &max_lengths) ||
        !require(secret_size_bytes == SIPHASH_KEY_SIZE_BYTES, "secret has the wrong length") ||
        !require(label_column_count >= 0, "label_column_count is out of range")) {
        return NULL;
    }
    Views views = {0};
    RowHasher hasher = {.initial_state = siphash_create(secret)};
    if (parse_columns(&views.arena, (size_t)label_column_count, max_lengths, &hasher) &&
        parse_batch(&hasher.columns, batch, &views, &hasher.batch) &&
        parse_rows(&views, row_ids, "B", 0, &hasher.row_ids) &&
        require(hasher.row_ids.end_row == hasher.batch.row_count, "the columns differ in length") &&
        require(is_valid_batch(&hasher.columns, &hasher.batch) && is_valid_rows(&hasher.row_ids),
                "an offset, a row status or a label is out of range")) {
        result = build_row_keys(&hasher);
    }
    release_views(&views);
    return result;
}
