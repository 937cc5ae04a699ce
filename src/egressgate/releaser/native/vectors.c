#include "vectors.h"

#include <sys/mman.h>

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

typedef struct {
    UnitRow *rows;
    Py_buffer *views;
    size_t count;
} RowList;

/* Each row has `size` elements. The caller releases `list`, which starts as zeros, whatever the result. */
static bool parse_row_list(PyObject *items, size_t size, RowList *list) {
    size_t count = (size_t)PyTuple_GET_SIZE(items);
    *list = (RowList){PyMem_Calloc(count, sizeof *list->rows), PyMem_Calloc(count, sizeof *list->views), count};
    bool is_valid = (list->rows != NULL && list->views != NULL) || PyErr_NoMemory();
    for (size_t row = 0; is_valid && row < count; row++)
        is_valid = parse_unit_row(PyTuple_GET_ITEM(items, row), size, &list->rows[row], &list->views[row]);
    return is_valid;
}

static void release_row_list(RowList *list) {
    for (size_t row = 0; list->views != NULL && row < list->count; row++) PyBuffer_Release(&list->views[row]);
    PyMem_Free(list->views);
    PyMem_Free(list->rows);
}

PyObject *add_clipped_units(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer totals, workspace, digest_state = {0};
    FileDigest digest = {-1, NULL};
    RowList list = {0};
    const uint8_t *row_counts;
    Py_ssize_t unit_count;
    PyObject *items, *results = NULL;
    double clip_norm;
    if (!PyArg_ParseTuple(arguments, "w*O!y#w*d|iw*", &totals, &PyTuple_Type, &items, &row_counts, &unit_count,
                          &workspace, &clip_norm, &digest.descriptor, &digest_state))
        return NULL;
    size_t size = (size_t)totals.len / 8;
    bool is_valid = check_output(&totals, (Vector){.size = size}) &&
                    require((uintptr_t)workspace.buf % 8 == 0, "workspace is not aligned") &&
                    require(workspace.len >= totals.len, "workspace is smaller than totals") &&
                    (digest_state.obj == NULL || (digest.state = parse_sha256(&digest_state)) != NULL) &&
                    check_row_counts(row_counts, (size_t)unit_count, (size_t)PyTuple_GET_SIZE(items)) &&
                    require(1e-100 < clip_norm && clip_norm < 1e100, "clip_norm is out of range") &&
                    parse_row_list(items, size, &list);
    if (is_valid && (results = PyBytes_FromStringAndSize(NULL, unit_count)) != NULL) {
        Py_BEGIN_ALLOW_THREADS
        add_tiled_units(totals.buf, size, list.rows, row_counts, (size_t)unit_count, workspace.buf,
                        (size_t)workspace.len, clip_norm, digest, PyBytes_AS_STRING(results));
        Py_END_ALLOW_THREADS
    }
    release_row_list(&list);
    PyBuffer_Release(&totals);
    PyBuffer_Release(&workspace);
    PyBuffer_Release(&digest_state);
    return results;
}

PyObject *compute_unit_norm(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer digest_state = {0};
    FileDigest digest = {-1, NULL};
    RowList list = {0};
    Py_ssize_t size;
    PyObject *items, *result = NULL;
    if (!PyArg_ParseTuple(arguments, "O!n|iw*", &PyTuple_Type, &items, &size, &digest.descriptor, &digest_state))
        return NULL;
    if (require(size > 0 && size < INT32_MAX && PyTuple_GET_SIZE(items) > 0, "the unit has no rows or no values") &&
        (digest_state.obj == NULL || (digest.state = parse_sha256(&digest_state)) != NULL) &&
        parse_row_list(items, (size_t)size, &list)) {
        double norm;
        Py_BEGIN_ALLOW_THREADS
        norm = compute_streamed_norm(list.rows, list.count, (size_t)size, digest);
        Py_END_ALLOW_THREADS
        result = PyFloat_FromDouble(norm);
    }
    release_row_list(&list);
    PyBuffer_Release(&digest_state);
    return result;
}

static bool parse_scale(PyObject *divisor_object, double *scale) {
    double divisor = PyFloat_AsDouble(divisor_object);
    *scale = (double)GRID_BOUND / divisor;
    return !PyErr_Occurred() && require(1e-100 < divisor && isfinite(divisor), "a divisor is out of range");
}

PyObject *add_unit_columns(PyObject *Py_UNUSED(module), PyObject *arguments) {
    enum { MAX_UNIT_COUNT = 8 };
    Py_buffer totals;
    RowList list = {0};
    const uint8_t *row_counts;
    double scales[MAX_UNIT_COUNT];
    uint64_t squared_norms[MAX_UNIT_COUNT] = {0};
    PyObject *items, *divisors, *result = NULL;
    Py_ssize_t unit_count, start, end;
    if (!PyArg_ParseTuple(arguments, "w*O!y#O!nn", &totals, &PyTuple_Type, &items, &row_counts, &unit_count,
                          &PyTuple_Type, &divisors, &start, &end))
        return NULL;
    bool is_valid = check_output(&totals, (Vector){.size = (size_t)totals.len / 8}) &&
                    require(0 <= start && start <= end && end <= totals.len / 8, "the columns are outside totals") &&
                    require(unit_count <= MAX_UNIT_COUNT && unit_count == PyTuple_GET_SIZE(divisors),
                            "divisors must have one item for each of at most 8 units") &&
                    check_row_counts(row_counts, (size_t)unit_count, (size_t)PyTuple_GET_SIZE(items)) &&
                    parse_row_list(items, (size_t)totals.len / 8, &list);
    for (Py_ssize_t index = 0; is_valid && index < unit_count; index++)
        is_valid = parse_scale(PyTuple_GET_ITEM(divisors, index), &scales[index]);
    if (is_valid) {
        bool is_whole;
        Py_BEGIN_ALLOW_THREADS
        is_whole = add_streamed_columns(totals.buf, list.rows, row_counts, (size_t)unit_count, scales, squared_norms,
                                        (size_t)start, (size_t)end);
        Py_END_ALLOW_THREADS
        result = is_whole ? PyBytes_FromStringAndSize((const char *)squared_norms, 8 * unit_count) : Py_NewRef(Py_None);
    }
    release_row_list(&list);
    PyBuffer_Release(&totals);
    return result;
}

PyObject *enforce_clip_bound(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer totals, data;
    int type;
    PyObject *divisor;
    unsigned long long squared_norm;
    Vector vector;
    double scale;
    if (!PyArg_ParseTuple(arguments, "w*y*COK", &totals, &data, &type, &divisor, &squared_norm)) return NULL;
    bool is_valid = parse_vector(&data, type, &vector) && check_output(&totals, vector) && parse_scale(divisor, &scale);
    if (is_valid) {
        Py_BEGIN_ALLOW_THREADS
        enforce_grid_bound(totals.buf, vector, scale, squared_norm);
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&data);
    PyBuffer_Release(&totals);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

PyObject *advise_huge_pages(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer memory;
    if (!PyArg_ParseTuple(arguments, "w*", &memory)) return NULL;
#ifdef MADV_HUGEPAGE
    uintptr_t mask = (1 << 21) - 1, start = ((uintptr_t)memory.buf + mask) & ~mask;
    uintptr_t end = ((uintptr_t)memory.buf + (uintptr_t)memory.len) & ~mask;
    if (start < end) madvise((void *)start, end - start, MADV_HUGEPAGE); /* A failure only costs time. */
#endif
    PyBuffer_Release(&memory);
    Py_RETURN_NONE;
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
