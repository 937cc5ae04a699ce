#include "batch.h"

bool require(bool condition, const char *message) {
    if (!condition && !PyErr_Occurred()) PyErr_SetString(PyExc_ValueError, message);
    return condition;
}

void *allocate_array(Arena *arena, size_t count, size_t item_size_bytes) {
    void *array = arena_allocate(arena, round_up_to_8(count * item_size_bytes));
    if (array == NULL) PyErr_NoMemory();
    return array;
}

/* Acquire a contiguous array whose struct format code is one of `formats`. */
static const Py_buffer *acquire_array(Views *views, PyObject *array, const char *formats) {
    View *view = allocate_array(&views->arena, 1, sizeof(View));
    if (view == NULL || PyObject_GetBuffer(array, &view->buffer, PyBUF_C_CONTIGUOUS | PyBUF_FORMAT) < 0)
        return NULL;
    view->previous = views->newest;
    views->newest = view;
    const Py_buffer *buffer = &view->buffer;
    bool is_valid =
        buffer->ndim == 1 && strlen(buffer->format) == 1 && strchr(formats, buffer->format[0]) != NULL;
    return require(is_valid, "an array has the wrong type") ? buffer : NULL;
}

/* Like `acquire_array`, for an array that must have `length` items. */
static const Py_buffer *acquire_column(Views *views, PyObject *array, const char *formats, size_t length) {
    const Py_buffer *buffer = acquire_array(views, array, formats);
    bool is_valid = buffer != NULL && (size_t)buffer->shape[0] == length;
    return require(is_valid, "the columns differ in length") ? buffer : NULL;
}

void release_views(Views *views) {
    for (View *view = views->newest; view != NULL; view = view->previous) PyBuffer_Release(&view->buffer);
    arena_free(&views->arena);
}

bool parse_rows(Views *views, PyObject *object, const char *formats, size_t start_row, Rows *rows) {
    int row_count;
    PyObject *elements, *offsets, *statuses;
    const Py_buffer *buffer;
    if (!PyArg_Parse(object, "(iOOO)", &row_count, &elements, &offsets, &statuses) ||
        !require(row_count >= 0, "row_count is out of range") ||
        (buffer = acquire_array(views, elements, formats)) == NULL) {
        return false;
    }
    *rows = (Rows){
        .start_row = start_row,
        .end_row = start_row + (size_t)row_count,
        .elements = buffer->buf,
        .element_count = (size_t)buffer->shape[0],
        .element_size_bytes = (size_t)buffer->itemsize,
        .is_integer = strchr("fd", buffer->format[0]) == NULL,
    };
    if (PyLong_Check(offsets)) {
        rows->width = PyLong_AsSize_t(offsets);
        if (!require(rows->width <= INT32_MAX, "the width is out of range")) return false;
    } else {
        if ((buffer = acquire_column(views, offsets, "ilq", (size_t)row_count + 1)) == NULL) return false;
        rows->offsets = buffer->buf;
        rows->offset_size_bytes = (size_t)buffer->itemsize;
    }
    if (statuses == Py_None) return true;
    if ((buffer = acquire_column(views, statuses, "B", (size_t)row_count)) == NULL) return false;
    rows->statuses = buffer->buf;
    return true;
}

static bool parse_labels(Views *views, PyObject *object, size_t row_count, Labels *labels) {
    PyObject *index_array, *code_array;
    const Py_buffer *indexes, *codes;
    if (!PyArg_Parse(object, "(OO)", &index_array, &code_array) ||
        (indexes = acquire_column(views, index_array, "i", row_count)) == NULL ||
        (codes = acquire_array(views, code_array, "i")) == NULL) {
        return false;
    }
    *labels = (Labels){indexes->buf, codes->buf, (size_t)codes->shape[0]};
    return true;
}

/* Parse a number column's chunks, and add one that starts at `row_count` to mark the end. */
static Rows *parse_chunks(Views *views, PyObject *objects, size_t row_count) {
    if (!require(PyTuple_Check(objects), "a number column has the wrong type")) return NULL;
    size_t chunk_count = (size_t)PyTuple_GET_SIZE(objects), start_row = 0;
    Rows *chunks = allocate_array(&views->arena, chunk_count + 1, sizeof(Rows));
    if (chunks == NULL) return NULL;
    for (size_t index = 0; index < chunk_count; start_row = chunks[index++].end_row) {
        if (!parse_rows(views, PyTuple_GET_ITEM(objects, index), "fdilq", start_row, &chunks[index]))
            return NULL;
    }
    chunks[chunk_count].start_row = row_count;
    return require(start_row == row_count, "the columns differ in length") ? chunks : NULL;
}

bool parse_batch(const Kernel *kernel, PyObject *arguments, Views *views, Batch *batch) {
    PyObject *units, *hash_bytes, *spelling_bytes, *labels, *numbers;
    size_t label_count = kernel->label_column_count, number_count = kernel->number_column_count;
    if (!PyArg_ParseTuple(arguments, "OOOO!O!", &units, &hash_bytes, &spelling_bytes, &PyTuple_Type, &labels,
                          &PyTuple_Type, &numbers) ||
        !require((size_t)PyTuple_GET_SIZE(labels) == label_count &&
                     (size_t)PyTuple_GET_SIZE(numbers) == number_count,
                 "the batch has the wrong number of columns") ||
        (batch->labels = allocate_array(&views->arena, label_count, sizeof(Labels))) == NULL ||
        (batch->numbers = allocate_array(&views->arena, number_count, sizeof(Rows *))) == NULL ||
        !parse_rows(views, units, "B", 0, &batch->units)) {
        return false;
    }
    batch->row_count = batch->units.end_row;
    const Py_buffer *hashes = acquire_column(views, hash_bytes, "B", batch->row_count * sizeof(int64_t));
    if (hashes == NULL) return false;
    batch->unit_hashes = hashes->buf;
    hashes = acquire_column(views, spelling_bytes, "B", batch->row_count * sizeof(int64_t));
    if (hashes == NULL) return false;
    batch->spelling_hashes = hashes->buf;
    for (size_t index = 0; index < label_count; index++) {
        if (!parse_labels(views, PyTuple_GET_ITEM(labels, index), batch->row_count, &batch->labels[index]))
            return false;
    }
    for (size_t index = 0; index < number_count; index++) {
        batch->numbers[index] = parse_chunks(views, PyTuple_GET_ITEM(numbers, index), batch->row_count);
        if (batch->numbers[index] == NULL) return false;
    }
    return true;
}

/* A negative offset is above every element count as a size_t, so an ascending sequence has none. */
bool is_valid_rows(const Rows *rows) {
    size_t invalid_count = get_offset(rows, rows->end_row) > rows->element_count;
    for (size_t row = rows->start_row; rows->offsets != NULL && row < rows->end_row; row++)
        invalid_count += get_offset(rows, row) > get_offset(rows, row + 1);
    for (size_t row = rows->start_row; rows->statuses != NULL && row < rows->end_row; row++)
        invalid_count += get_status(rows, row) >= ROW_STATUS_COUNT;
    return invalid_count == 0;
}

static bool is_below_limit(const UnalignedInt32 *values, size_t count, size_t limit) {
    uint32_t maximum = 0;
    for (size_t index = 0; index < count; index++)
        maximum = (uint32_t)values[index] > maximum ? (uint32_t)values[index] : maximum;
    return count == 0 || (maximum <= INT32_MAX && maximum < limit);
}

MULTIVERSIONED bool is_valid_batch(const Kernel *kernel, const Batch *batch) {
    bool is_valid = is_valid_rows(&batch->units);
    for (size_t column = 0; column < kernel->label_column_count; column++) {
        const Labels *labels = &batch->labels[column];
        is_valid &= is_below_limit(labels->indexes, batch->row_count, labels->dictionary_size);
        is_valid &=
            is_below_limit(labels->codes, labels->dictionary_size, kernel->label_columns[column].code_count);
    }
    for (size_t column = 0; column < kernel->number_column_count; column++) {
        for (const Rows *chunk = batch->numbers[column]; chunk->start_row < batch->row_count; chunk++)
            is_valid &= is_valid_rows(chunk);
    }
    return is_valid;
}
