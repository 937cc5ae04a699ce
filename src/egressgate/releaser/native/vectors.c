#include "vectors.h"

#include "siphash.h"
#include "unit_tiles.h"

/* Waiting for the GIL takes longer than a shorter vector does. */
enum { MIN_UNLOCKED_SIZE = 4096 };

static bool add_finite_elements(Vector vector, double *restrict sums) {
    uint64_t carries = 0; /* This tests the exponent bits, which compilers vectorise. */
    for (size_t index = 0; index < vector.size; index++) {
        double value = get_element(vector, index);
        uint64_t bits;
        memcpy(&bits, &value, sizeof bits);
        carries |= (bits & UINT64_C(0x7ff0000000000000)) + UINT64_C(0x0010000000000000);
    }
    if (carries >> 63) return false;
    for (size_t index = 0; index < vector.size; index++) sums[index] += get_element(vector, index);
    return true;
}

static ClipResult add_clipped_elements(Vector vector, int64_t *totals, double clip_norm) {
    double norm = sqrt(compute_squared_norm(vector));
    if (!isfinite(norm)) return NOT_ADDED;
    add_clipped(totals, vector, fmax(norm, clip_norm));
    return norm > clip_norm ? CLIPPED : NOT_CLIPPED;
}

/* Return false if an element is not finite. */
static bool hash_elements(Vector vector, SipHash *result) {
    SipHash state = *result;
    bool is_finite = true;
    for (size_t index = 0; index < vector.size; index++) {
        double value = get_element(vector, index) + 0.0; /* -0.0 becomes 0.0. */
        uint64_t bits;
        memcpy(&bits, &value, sizeof bits);
        siphash_add_word(&state, bits);
        is_finite &= isfinite(value) != 0;
    }
    *result = state;
    return is_finite;
}

MULTIVERSIONED static bool add_row(Vector vector, double *sums) {
    return CALL_BY_TYPE(add_finite_elements, vector, sums);
}

MULTIVERSIONED static ClipResult add_unit(Vector vector, int64_t *totals, double clip_norm, bool is_sum) {
    if (is_sum) return add_clipped_sums(totals, vector.elements, vector.size, clip_norm, (double *)vector.elements);
    return CALL_BY_TYPE(add_clipped_elements, vector, totals, clip_norm);
}

__attribute__((flatten)) static bool hash_row(Vector vector, SipHash *state) {
    return CALL_BY_TYPE(hash_elements, vector, state);
}

static bool parse_vector(const Py_buffer *buffer, int type, Vector *vector) {
    size_t element_size_bytes = get_element_size((ElementType)type);
    if (!require(element_size_bytes && (size_t)buffer->len % element_size_bytes == 0, "the type does not fit the data"))
        return false;
    *vector = (Vector){buffer->buf, (size_t)buffer->len / element_size_bytes, (ElementType)type};
    return true;
}

static bool check_output(const Py_buffer *output, Vector vector) {
    return require((size_t)output->len == 8 * vector.size && vector.size > 0, "the vectors differ in length") &&
           require((uintptr_t)output->buf % 8 == 0, "the output is not aligned");
}

PyObject *add_vector(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer sums, data;
    int type;
    Vector vector;
    PyObject *result = NULL;
    if (!PyArg_ParseTuple(arguments, "w*y*C", &sums, &data, &type)) return NULL;
    if (parse_vector(&data, type, &vector) && check_output(&sums, vector)) {
        PyThreadState *thread_state = vector.size < MIN_UNLOCKED_SIZE ? NULL : PyEval_SaveThread();
        bool is_added = add_row(vector, sums.buf);
        if (thread_state != NULL) PyEval_RestoreThread(thread_state);
        result = PyBool_FromLong(is_added);
    }
    PyBuffer_Release(&sums);
    PyBuffer_Release(&data);
    return result;
}

PyObject *add_clipped_vector(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer totals, data;
    int type, is_sum;
    double clip_norm;
    Vector vector;
    PyObject *result = NULL;
    if (!PyArg_ParseTuple(arguments, "w*y*Cdp", &totals, &data, &type, &clip_norm, &is_sum)) return NULL;
    if (parse_vector(&data, type, &vector) && check_output(&totals, vector) &&
        require(!is_sum || (type == TYPE_FLOAT64 && !data.readonly && check_output(&data, vector)),
                "a sum must be writable float64") &&
        require(1e-100 < clip_norm && clip_norm < 1e100, "clip_norm is out of range")) {
        ClipResult clip_result;
        Py_BEGIN_ALLOW_THREADS
        clip_result = add_unit(vector, totals.buf, clip_norm, is_sum);
        Py_END_ALLOW_THREADS
        result = clip_result == NOT_ADDED ? Py_NewRef(Py_None) : PyBool_FromLong(clip_result);
    }
    PyBuffer_Release(&totals);
    PyBuffer_Release(&data);
    return result;
}

/* `source` is a descriptor with the two offsets, or else a buffer, which `view` then holds. */
static bool parse_unit_row(PyObject *item, size_t size, UnitRow *row, Py_buffer *view) {
    int type;
    long long offset = 0, block_offset = -1;
    PyObject *source;
    if (!require(PyTuple_Check(item), "a row must be a tuple") || !PyArg_ParseTuple(item, "CO", &type, &source) ||
        !require(get_element_size((ElementType)type), "the type does not fit the data"))
        return false;
    bool is_valid = PyTuple_Check(source) ? PyArg_ParseTuple(source, "iLL", &row->descriptor, &offset, &block_offset)
                                          : PyObject_GetBuffer(source, view, PyBUF_SIMPLE) == 0 &&
                                                require((size_t)view->len == size * get_element_size((ElementType)type),
                                                        "the vectors differ in length");
    *row = (UnitRow){(ElementType)type, view->buf, row->descriptor, offset, block_offset};
    return is_valid;
}

static bool check_row_counts(const uint8_t *row_counts, size_t unit_count, size_t row_count) {
    for (size_t index = 0; index < unit_count; index++) row_count -= row_counts[index];
    return require(row_count == 0 && memchr(row_counts, 0, unit_count) == NULL, "row_counts does not match rows");
}

PyObject *add_clipped_units(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer totals, workspace, digest_state = {0};
    FileDigest digest = {-1, NULL};
    const uint8_t *row_counts;
    Py_ssize_t unit_count;
    PyObject *items, *results = NULL;
    double clip_norm;
    if (!PyArg_ParseTuple(arguments, "w*O!y#w*d|iw*", &totals, &PyTuple_Type, &items, &row_counts, &unit_count,
                          &workspace, &clip_norm, &digest.descriptor, &digest_state))
        return NULL;
    size_t size = (size_t)totals.len / 8, row_count = (size_t)PyTuple_GET_SIZE(items);
    UnitRow *rows = PyMem_Calloc(row_count, sizeof *rows);
    Py_buffer *views = PyMem_Calloc(row_count, sizeof *views);
    bool is_valid = ((rows != NULL && views != NULL) || PyErr_NoMemory()) &&
                    check_output(&totals, (Vector){.size = size}) &&
                    require((uintptr_t)workspace.buf % 8 == 0, "workspace is not aligned") &&
                    require(workspace.len >= totals.len, "workspace is smaller than totals") &&
                    (digest_state.obj == NULL || (digest.state = parse_sha256(&digest_state)) != NULL) &&
                    check_row_counts(row_counts, (size_t)unit_count, row_count) &&
                    require(1e-100 < clip_norm && clip_norm < 1e100, "clip_norm is out of range");
    for (size_t row = 0; is_valid && row < row_count; row++)
        is_valid = parse_unit_row(PyTuple_GET_ITEM(items, row), size, &rows[row], &views[row]);
    if (is_valid && (results = PyBytes_FromStringAndSize(NULL, unit_count)) != NULL) {
        Py_BEGIN_ALLOW_THREADS
        add_tiled_units(totals.buf, size, rows, row_counts, (size_t)unit_count, workspace.buf, (size_t)workspace.len,
                        clip_norm, digest, PyBytes_AS_STRING(results));
        Py_END_ALLOW_THREADS
    }
    for (size_t row = 0; views != NULL && row < row_count; row++) PyBuffer_Release(&views[row]);
    PyMem_Free(views);
    PyMem_Free(rows);
    PyBuffer_Release(&totals);
    PyBuffer_Release(&workspace);
    PyBuffer_Release(&digest_state);
    return results;
}

PyObject *compute_norm(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer data;
    int type;
    Vector vector;
    PyObject *result = NULL;
    if (!PyArg_ParseTuple(arguments, "y*C", &data, &type)) return NULL;
    if (parse_vector(&data, type, &vector)) {
        double norm;
        Py_BEGIN_ALLOW_THREADS
        norm = compute_tiled_norm(vector);
        Py_END_ALLOW_THREADS
        result = PyFloat_FromDouble(norm);
    }
    PyBuffer_Release(&data);
    return result;
}

/* `row` is an element type, the data and a divisor. If `view` is filled, the caller must release it. */
static bool parse_scaled_row(PyObject *row, const Py_buffer *totals, Py_buffer *view, Vector *vector, double *scale) {
    int type;
    double divisor;
    if (!require(PyTuple_Check(row), "a row must be a tuple") || !PyArg_ParseTuple(row, "Cy*d", &type, view, &divisor))
        return false;
    *scale = (double)GRID_BOUND / divisor;
    return parse_vector(view, type, vector) && check_output(totals, *vector) &&
           require(1e-100 < divisor && isfinite(divisor), "divisor is out of range");
}

PyObject *add_grid_columns(PyObject *Py_UNUSED(module), PyObject *arguments) {
    enum { MAX_ROW_COUNT = 8 };
    Py_buffer totals, views[MAX_ROW_COUNT] = {0};
    Vector vectors[MAX_ROW_COUNT];
    double scales[MAX_ROW_COUNT];
    uint64_t squared_norms[MAX_ROW_COUNT] = {0};
    PyObject *rows, *result = NULL;
    Py_ssize_t start, end;
    if (!PyArg_ParseTuple(arguments, "w*O!nn", &totals, &PyTuple_Type, &rows, &start, &end)) return NULL;
    size_t row_count = (size_t)PyTuple_GET_SIZE(rows);
    bool is_valid = require(row_count <= MAX_ROW_COUNT, "there are too many rows") &&
                    require(0 <= start && start <= end && end <= totals.len / 8, "the columns are outside totals");
    for (size_t index = 0; is_valid && index < row_count; index++)
        is_valid = parse_scaled_row(PyTuple_GET_ITEM(rows, index), &totals, &views[index], &vectors[index], &scales[index]);
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        add_tiled_columns(totals.buf, vectors, scales, squared_norms, row_count, (size_t)start, (size_t)end);
        Py_END_ALLOW_THREADS
        result = PyBytes_FromStringAndSize((const char *)squared_norms, (Py_ssize_t)(row_count * sizeof *squared_norms));
    }
    for (size_t index = 0; index < MAX_ROW_COUNT; index++) PyBuffer_Release(&views[index]);
    PyBuffer_Release(&totals);
    return result;
}

PyObject *enforce_clip_bound(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer totals, view = {0};
    PyObject *row;
    unsigned long long squared_norm;
    Vector vector;
    double scale;
    if (!PyArg_ParseTuple(arguments, "w*OK", &totals, &row, &squared_norm)) return NULL;
    bool is_valid = parse_scaled_row(row, &totals, &view, &vector, &scale);
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        enforce_grid_bound(totals.buf, vector, scale, squared_norm);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&view);
    PyBuffer_Release(&totals);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

PyObject *add_totals(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer totals, data;
    Vector vector;
    if (!PyArg_ParseTuple(arguments, "w*y*", &totals, &data)) return NULL;
    bool is_valid = parse_vector(&data, TYPE_INT64, &vector) && check_output(&totals, vector);
    for (size_t index = 0; is_valid && index < vector.size; index++)
        ((uint64_t *)totals.buf)[index] += (uint64_t)((const UnalignedInt64 *)vector.elements)[index];
    PyBuffer_Release(&totals);
    PyBuffer_Release(&data);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

PyObject *hash_vector(PyObject *Py_UNUSED(module), PyObject *arguments) {
    const char *key;
    Py_ssize_t key_size_bytes;
    Py_buffer data;
    int type;
    Vector vector;
    PyObject *result = NULL;
    if (!PyArg_ParseTuple(arguments, "y#y*C", &key, &key_size_bytes, &data, &type)) return NULL;
    if (require(key_size_bytes == SIPHASH_KEY_SIZE_BYTES, "key has the wrong length") &&
        parse_vector(&data, type, &vector)) {
        SipHash state = siphash_create(key);
        bool is_finite;
        Py_BEGIN_ALLOW_THREADS
        is_finite = hash_row(vector, &state);
        Py_END_ALLOW_THREADS
        Hash128 digest = siphash_compute_digest(state);
        result = PyBytes_FromStringAndSize((const char *)&digest, is_finite ? sizeof digest : 0);
    }
    PyBuffer_Release(&data);
    return result;
}
