#include "text_functions.h"

#include "json_scan.h"
#include "row_scan.h"

/* Return NULL, and keep the GIL, if waiting for it again would cost more than work on `size_bytes`. */
static PyThreadState *release_gil_for(size_t size_bytes) {
    return size_bytes < (1 << 20) ? NULL : PyEval_SaveThread();
}

PyObject *copy_bytes(ByteVector vector) {
    if (vector.has_failed) return PyErr_NoMemory();
    PyObject *bytes = PyBytes_FromStringAndSize(NULL, (Py_ssize_t)vector.size_bytes);
    if (bytes == NULL || vector.size_bytes == 0) return bytes;
    PyThreadState *state = release_gil_for(vector.size_bytes);
    memcpy(PyBytes_AS_STRING(bytes), vector.data, vector.size_bytes);
    if (state != NULL) PyEval_RestoreThread(state);
    return bytes;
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

static size_t count_occurrences(const char *text, size_t size_bytes, char byte) {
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

/* find_irregular_row and split_delimited_rows */

static bool parse_dialect(PyObject *object, Arena *arena, RowScanner *scanner) {
    char delimiter;
    int quoting, ends_row_at_carriage_return, field_count;
    if (!PyArg_Parse(object, "(cipi)", &delimiter, &quoting, &ends_row_at_carriage_return, &field_count) ||
        !require(field_count > 0 && scanner->key_index < (size_t)field_count, "field_count is out of range")) {
        return false;
    }
    scanner->dialect = (Dialect){delimiter, (Quoting)quoting, ends_row_at_carriage_return, (size_t)field_count};
    return (scanner->fields = allocate_array(arena, (size_t)field_count, sizeof(Span))) != NULL;
}

static bool parse_names(PyObject *names, Arena *arena, RowScanner *scanner) {
    scanner->name_count = (size_t)PyTuple_GET_SIZE(names);
    if ((scanner->names = allocate_array(arena, scanner->name_count, sizeof(Span))) == NULL) return false;
    for (size_t index = 0; index < scanner->name_count; index++) {
        PyObject *name = PyTuple_GET_ITEM(names, index);
        if (!require(PyBytes_Check(name), "a name has the wrong type")) return false;
        scanner->names[index] = (Span){PyBytes_AS_STRING(name), (size_t)PyBytes_GET_SIZE(name)};
    }
    return true;
}

/* Return a short text that is not blank, and that ends in the same parser state as the incomplete `row`. */
static PyObject *build_state_text(const Dialect *dialect, ScannedRow row) {
    ByteVector text = {0};
    for (size_t index = 0; index < row.delimiter_count && index < dialect->field_count; index++)
        append_bytes(&text, (char[]){'x', dialect->delimiter}, 2);
    append_bytes(&text, row.suffix, strlen(row.suffix));
    PyObject *result = copy_bytes(text);
    free(text.data);
    return result;
}

PyObject *scan_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *data, *dialect, *names, *result = NULL;
    Py_ssize_t offset, max_row_size_bytes, key_index;
    int has_backslash_quote;
    if (!PyArg_ParseTuple(arguments, "SnOnnO!p", &data, &offset, &dialect, &max_row_size_bytes, &key_index,
                          &PyTuple_Type, &names, &has_backslash_quote) ||
        !require(0 <= offset && offset <= PyBytes_GET_SIZE(data), "offset is out of range")) {
        return NULL;
    }
    Arena arena = {0};
    RowScanner scanner = {.max_row_size_bytes = (size_t)max_row_size_bytes,
                          .key_index = (size_t)key_index,
                          .has_backslash_quote = has_backslash_quote};
    if (parse_dialect(dialect, &arena, &scanner) && parse_names(names, &arena, &scanner)) {
        const char *text = PyBytes_AS_STRING(data), *end = text + PyBytes_GET_SIZE(data);
        PyThreadState *state = release_gil_for((size_t)(end - text - offset));
        ScannedRow row = find_irregular_row(&scanner, text + offset, end);
        if (state != NULL) PyEval_RestoreThread(state);
        result = Py_BuildValue("innNN", (int)row.status, row.start - text, row.end - text,
                               build_state_text(&scanner.dialect, row),
                               PyBool_FromLong(scanner.has_backslash_quote));
    }
    arena_free(&arena);
    return result;
}

static DelimitedColumn *parse_fields(PyObject *fields, Arena *arena, const Dialect *dialect) {
    DelimitedColumn *columns = allocate_array(arena, (size_t)PyTuple_GET_SIZE(fields), sizeof *columns);
    for (Py_ssize_t index = 0; columns != NULL && index < PyTuple_GET_SIZE(fields); index++) {
        int field_index;
        const char *marks;
        if (!PyArg_Parse(PyTuple_GET_ITEM(fields, index), "(is)", &field_index, &marks) ||
            !require((size_t)field_index < dialect->field_count, "a field index is out of range")) {
            return NULL;
        }
        columns[index].field_index = (size_t)field_index;
        columns[index].has_decimal_comma = strchr(marks, ',') != NULL;
        columns[index].has_decimal_point = strchr(marks, '.') != NULL;
    }
    return columns;
}

/* Return a list of each column's buffers, and free the columns. */
static PyObject *export_columns(DelimitedColumn *columns, size_t column_count) {
    PyObject *list = PyList_New((Py_ssize_t)column_count);
    for (size_t index = 0; index < column_count; index++) {
        DelimitedColumn *column = &columns[index];
        if (list != NULL) {
            PyObject *item = Py_BuildValue("NNN", copy_bytes(column->validity),
                                           copy_bytes(column->text.offsets), copy_bytes(column->text.cells));
            PyList_SET_ITEM(list, index, item);
            if (item == NULL) Py_CLEAR(list);
        }
        free(column->validity.data);
        free_text_column(&column->text);
    }
    return list;
}

PyObject *split_delimited_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *data, *dialect, *fields, *result = NULL;
    if (!PyArg_ParseTuple(arguments, "SOO!", &data, &dialect, &PyTuple_Type, &fields)) return NULL;
    Arena arena = {0};
    RowScanner scanner = {.max_row_size_bytes = SIZE_MAX};
    DelimitedColumn *columns;
    if (parse_dialect(dialect, &arena, &scanner) && (columns = parse_fields(fields, &arena, &scanner.dialect))) {
        const char *text = PyBytes_AS_STRING(data), *end = text + PyBytes_GET_SIZE(data);
        size_t column_count = (size_t)PyTuple_GET_SIZE(fields);
        Py_BEGIN_ALLOW_THREADS
        copy_cells(&scanner, text, end, columns, column_count);
        Py_END_ALLOW_THREADS
        result = export_columns(columns, column_count);
    }
    arena_free(&arena);
    return result;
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

static PyObject *build_json_result(const JsonScanner *scanner) {
    PyObject *columns = PyList_New((Py_ssize_t)scanner->column_count);
    for (size_t index = 0; columns != NULL && index < scanner->column_count; index++) {
        const JsonColumn *column = &scanner->columns[index];
        PyObject *item =
            Py_BuildValue("NNnn", copy_bytes(column->text.offsets), copy_bytes(column->text.cells),
                          (Py_ssize_t)column->present_row_count, (Py_ssize_t)column->duplicate_row_count);
        PyList_SET_ITEM(columns, index, item);
        if (item == NULL) Py_CLEAR(columns);
    }
    return columns == NULL ? NULL : Py_BuildValue("NN", copy_bytes(scanner->line_statuses), columns);
}

PyObject *split_json_lines(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *data, *defaults, *result = NULL;
    ColumnFinder finder;
    Py_ssize_t max_line_size_bytes = PY_SSIZE_T_MAX;
    if (!PyArg_ParseTuple(arguments, "SO!O!O|n", &data, &PyTuple_Type, &defaults, &PyTuple_Type,
                          &finder.quoted_names, &finder.function, &max_line_size_bytes)) {
        return NULL;
    }
    JsonScanner scanner = {.find_column = call_column_finder, .context = &finder, .hash_key = hash_key};
    scanner.max_line_size_bytes = (size_t)max_line_size_bytes;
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
