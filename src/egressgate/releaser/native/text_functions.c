#include "text_functions.h"

#include "json_scan.h"
#include "row_scan.h"
#include "unit_keys.h"

/* Return NULL, and keep the GIL, if waiting for it again would cost more than work on `size_bytes`. */
static PyThreadState *release_gil_for(size_t size_bytes) {
    return size_bytes < (1 << 20) ? NULL : PyEval_SaveThread();
}

/* count_byte */

MULTIVERSIONED static size_t count_in_blocks(const char *text, size_t size_bytes, char byte) {
    size_t count = 0, offset = 0;
    for (; offset + 128 <= size_bytes; offset += 128) {
        uint8_t block_count = 0; /* A narrow counter fills the vector registers. */
        for (size_t index = 0; index < 128; index++) block_count += text[offset + index] == byte;
        count += block_count;
    }
    for (; offset < size_bytes; offset++) count += text[offset] == byte;
    return count;
}

size_t count_occurrences(const char *text, size_t size_bytes, char byte) {
    PyThreadState *state = release_gil_for(size_bytes);
    size_t count = count_in_blocks(text, size_bytes, byte);
    if (state != NULL) PyEval_RestoreThread(state);
    return count;
}

PyObject *count_byte(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer text;
    char byte;
    if (!PyArg_ParseTuple(arguments, "y*c", &text, &byte)) return NULL;
    size_t count = count_occurrences(text.buf, (size_t)text.len, byte);
    PyBuffer_Release(&text);
    return PyLong_FromSize_t(count);
}

/* fold_labels */

PyObject *fold_labels(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *object, *result = NULL;
    const char *table;
    Py_ssize_t table_size_bytes;
    Py_buffer elements, offsets, flags;
    if (!PyArg_ParseTuple(arguments, "Oy#w*w*w*", &object, &table, &table_size_bytes, &elements, &offsets,
                          &flags)) {
        return NULL;
    }
    Views views = {0};
    Rows labels;
    if (parse_rows(&views, object, "B", 0, &labels) &&
        require(table_size_bytes == 0 || table_size_bytes == FOLD_TABLE_SIZE * sizeof(uint16_t),
                "fold_table has the wrong length")) {
        FoldedKeys keys = {elements.buf, offsets.buf, flags.buf};
        FoldResult fold_result = KEYS_UNCHANGED;
        bool is_valid;
        Py_BEGIN_ALLOW_THREADS
        is_valid = is_valid_rows(&labels) && (size_t)flags.len >= labels.end_row &&
                   (size_t)offsets.len >= (labels.end_row + 1) * sizeof(int64_t) &&
                   (size_t)elements.len >= get_offset(&labels, labels.end_row) - get_offset(&labels, 0);
        if (is_valid)
            fold_result = fold_unit_labels(&labels, table_size_bytes ? (const uint16_t *)table : NULL, keys);
        Py_END_ALLOW_THREADS
        if (require(is_valid, "an offset or an output length is out of range"))
            result = PyLong_FromLong(fold_result);
    }
    release_views(&views);
    PyBuffer_Release(&elements);
    PyBuffer_Release(&offsets);
    PyBuffer_Release(&flags);
    return result;
}

/* find_irregular_row */

PyObject *scan_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *data;
    Py_ssize_t offset, field_count, header_size_bytes, max_row_size_bytes;
    char delimiter;
    int quoting;
    const char *header;
    if (!PyArg_ParseTuple(arguments, "Sncny#in", &data, &offset, &delimiter, &field_count, &header,
                          &header_size_bytes, &quoting, &max_row_size_bytes) ||
        !require(0 <= offset && offset <= PyBytes_GET_SIZE(data), "offset is out of range")) {
        return NULL;
    }
    Dialect dialect = {delimiter, (size_t)field_count,       (size_t)max_row_size_bytes,
                       header,    (size_t)header_size_bytes, (Quoting)quoting};
    const char *text = PyBytes_AS_STRING(data), *end = text + PyBytes_GET_SIZE(data);
    ScannedRow row;
    Py_BEGIN_ALLOW_THREADS
    row = find_irregular_row(&dialect, text + offset, end);
    Py_END_ALLOW_THREADS
    return Py_BuildValue("innny", (int)row.status, row.start - text, row.end - text,
                         (Py_ssize_t)row.line_count, row.prefix);
}

/* split_json_lines */

typedef struct {
    PyObject *function;
    PyObject *quoted_names;
    size_t column_count;
    PyThreadState *thread_state;
} ColumnFinder;

static long call_column_finder(void *context, Span key) {
    ColumnFinder *finder = context;
    for (Py_ssize_t index = 0; index < PyTuple_GET_SIZE(finder->quoted_names); index++) {
        PyObject *name = PyTuple_GET_ITEM(finder->quoted_names, index); /* Immutable, so it needs no GIL. */
        if ((size_t)index < finder->column_count && PyBytes_Check(name) &&
            (size_t)PyBytes_GET_SIZE(name) == key.size_bytes &&
            memcmp(PyBytes_AS_STRING(name), key.start, key.size_bytes) == 0) {
            return (long)index;
        }
    }
    PyEval_RestoreThread(finder->thread_state);
    PyObject *result = PyObject_CallFunction(finder->function, "y#", key.start, (Py_ssize_t)key.size_bytes);
    long index = result == NULL ? KEY_ERROR : PyLong_AsLong(result);
    Py_XDECREF(result);
    bool is_valid = !PyErr_Occurred() && index >= UNUSED_KEY && index < (long)finder->column_count;
    if (!require(is_valid, "a column index is out of range")) index = KEY_ERROR;
    finder->thread_state = PyEval_SaveThread();
    return index;
}

static PyObject *copy_bytes(ByteVector vector) {
    PyObject *bytes = PyBytes_FromStringAndSize(NULL, (Py_ssize_t)vector.size_bytes);
    if (bytes == NULL || vector.size_bytes == 0) return bytes;
    PyThreadState *state = release_gil_for(vector.size_bytes);
    memcpy(PyBytes_AS_STRING(bytes), vector.data, vector.size_bytes);
    if (state != NULL) PyEval_RestoreThread(state);
    return bytes;
}

static PyObject *build_json_result(const JsonScanner *scanner) {
    PyObject *columns = PyList_New((Py_ssize_t)scanner->column_count);
    for (size_t index = 0; columns != NULL && index < scanner->column_count; index++) {
        const JsonColumn *column = &scanner->columns[index];
        PyObject *item =
            Py_BuildValue("NNnn", copy_bytes(column->offsets), copy_bytes(column->cells),
                          (Py_ssize_t)column->present_row_count, (Py_ssize_t)column->duplicate_row_count);
        PyList_SET_ITEM(columns, index, item);
        if (item == NULL) Py_CLEAR(columns);
    }
    return columns == NULL ? NULL : Py_BuildValue("NN", copy_bytes(scanner->line_statuses), columns);
}

PyObject *split_json_lines(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *data, *defaults, *result = NULL;
    ColumnFinder finder;
    if (!PyArg_ParseTuple(arguments, "SO!O!O", &data, &PyTuple_Type, &defaults, &PyTuple_Type,
                          &finder.quoted_names, &finder.function)) {
        return NULL;
    }
    JsonScanner scanner = {.find_column = call_column_finder, .context = &finder, .hash_key = hash_key};
    scanner.column_count = finder.column_count = (size_t)PyTuple_GET_SIZE(defaults);
    if ((scanner.columns = calloc(scanner.column_count + 1, sizeof(JsonColumn))) == NULL)
        return PyErr_NoMemory();
    for (size_t index = 0; index < scanner.column_count; index++) {
        PyObject *cell = PyTuple_GET_ITEM(defaults, index);
        if (!require(PyBytes_Check(cell), "a default cell has the wrong type")) break;
        scanner.columns[index].default_cell = (Span){PyBytes_AS_STRING(cell), (size_t)PyBytes_GET_SIZE(cell)};
    }
    if (!PyErr_Occurred()) {
        const char *text = PyBytes_AS_STRING(data), *end = text + PyBytes_GET_SIZE(data);
        finder.thread_state = PyEval_SaveThread();
        bool is_scanned = scan_json_lines(&scanner, text, end);
        PyEval_RestoreThread(finder.thread_state);
        result = is_scanned ? build_json_result(&scanner) : PyErr_Occurred() ? NULL : PyErr_NoMemory();
    }
    free_json_scanner(&scanner);
    free(scanner.columns);
    return result;
}
