/* Each row becomes one message, in which every field of variable size follows its size. The message is the same
 * for every file format and column type, and holds nothing of any other row. */
#include "row_keys.h"

#include "text_functions.h"

typedef struct {
    Kernel columns; /* Has only the fields that describe the columns of a batch. */
    Batch batch;
    Rows row_ids;
    size_t *max_lengths; /* For each number column. */
    ByteVector message;  /* Starts with the salt. */
    size_t salt_size_bytes;
} RowHasher;

static void append_word(ByteVector *message, uint64_t word) {
    append_bytes(message, &word, sizeof word);
}

static void append_text(ByteVector *message, Span text) {
    append_word(message, text.size_bytes);
    append_bytes(message, text.start, text.size_bytes);
}

static double get_number(const Rows *numbers, size_t index) {
    const void *elements = numbers->elements;
    bool is_32_bit = numbers->element_size_bytes == 4;
    if (!numbers->is_integer)
        return is_32_bit ? ((const UnalignedFloat32 *)elements)[index] : ((const UnalignedFloat64 *)elements)[index];
    return is_32_bit ? ((const UnalignedInt32 *)elements)[index] : (double)((const UnalignedInt64 *)elements)[index];
}

/* Append the float64 values that the kernel would add. All cells that no query can use have the length 0, because
 * formats differ in how they write them. */
static void append_numbers(ByteVector *message, Rows numbers, size_t row, size_t max_length) {
    size_t offset = get_offset(&numbers, row);
    uint64_t length = get_offset(&numbers, row + 1) - offset, non_finite_count = 0;
    if (get_status(&numbers, row) != ROW_USED || length > max_length) length = 0;
    UnalignedFloat64 *words = (UnalignedFloat64 *)reserve_bytes(message, (1 + length) * sizeof(double));
    if (words == NULL) return;
    for (size_t index = 0; index < length; index++) {
        double value = words[1 + index] = get_number(&numbers, offset + index) + 0.0; /* -0.0 becomes 0.0. */
        non_finite_count += value - value != 0;
    }
    if (non_finite_count > 0) length = 0;
    memcpy(words, &length, sizeof length);
    message->size_bytes += (1 + length) * sizeof(double);
}

/* The two halves hash messages that differ in the first byte of the salt. */
static Hash128 hash_message(ByteVector *message) {
    message->data[0] = 0;
    uint64_t high = hash_key(message->data, message->size_bytes);
    message->data[0] = 1;
    return (Hash128){high, hash_key(message->data, message->size_bytes) | 1};
}

static RowKeys hash_row(RowHasher *hasher, size_t row) {
    Batch *batch = &hasher->batch;
    ByteVector *message = &hasher->message;
    RowKeys keys = {0};
    if (get_status(&batch->units, row) != ROW_USED || get_status(&hasher->row_ids, row) != ROW_USED) return keys;
    message->size_bytes = hasher->salt_size_bytes;
    append_text(message, get_cell(&batch->units, row));
    /* If a repetition hid a second spelling, the order of the files would decide which one the kernel sees. */
    append_word(message, (uint64_t)batch->spelling_hashes[row]);
    append_text(message, get_cell(&hasher->row_ids, row));
    keys.identity = hash_message(message);
    append_word(message, 0); /* The keys differ even if the plan reads no cell. */
    for (size_t column = 0; column < hasher->columns.label_column_count; column++) {
        int32_t code = get_code(&batch->labels[column], row);
        append_bytes(message, &code, sizeof code);
    }
    for (size_t column = 0; column < hasher->columns.number_column_count; column++) {
        while (batch->numbers[column]->end_row <= row) batch->numbers[column]++;
        append_numbers(message, *batch->numbers[column], row, hasher->max_lengths[column]);
    }
    keys.content = hash_message(message);
    return keys;
}

/* Return the number of rows that have a usable unit and no row ID. */
MULTIVERSIONED static size_t hash_batch(RowHasher *hasher, RowKeys *keys) {
    size_t missing_count = 0;
    for (size_t row = 0; row < hasher->batch.row_count && !hasher->message.has_failed; row++) {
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
    if (!hasher->message.has_failed) return Py_BuildValue("Nn", keys, (Py_ssize_t)missing_count);
    Py_DECREF(keys);
    return PyErr_NoMemory();
}

PyObject *hash_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *row_ids, *batch, *max_lengths, *result = NULL;
    const char *salt;
    Py_ssize_t salt_size_bytes;
    int label_column_count;
    if (!PyArg_ParseTuple(arguments, "y#OO!iO!", &salt, &salt_size_bytes, &row_ids, &PyTuple_Type, &batch,
                          &label_column_count, &PyTuple_Type, &max_lengths) ||
        !require(salt_size_bytes > 0 && label_column_count >= 0, "salt or label_column_count is out of range")) {
        return NULL;
    }
    Views views = {0};
    RowHasher hasher = {.salt_size_bytes = (size_t)salt_size_bytes};
    append_bytes(&hasher.message, salt, hasher.salt_size_bytes);
    if (parse_columns(&views.arena, (size_t)label_column_count, max_lengths, &hasher) &&
        parse_batch(&hasher.columns, batch, &views, &hasher.batch) &&
        parse_rows(&views, row_ids, "B", 0, &hasher.row_ids) &&
        require(hasher.row_ids.end_row == hasher.batch.row_count, "the columns differ in length") &&
        require(is_valid_batch(&hasher.columns, &hasher.batch) && is_valid_rows(&hasher.row_ids),
                "an offset, a row status or a label is out of range")) {
        result = build_row_keys(&hasher);
    }
    release_views(&views);
    free(hasher.message.data);
    return result;
}
