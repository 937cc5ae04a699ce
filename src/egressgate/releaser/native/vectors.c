#include "vectors.h"

#include <unistd.h>

#include "clip.h"
#include "siphash.h"

/* Waiting for the GIL takes longer than a shorter vector does. */
enum { MIN_UNLOCKED_SIZE = 4096 };

/* Evaluate `function(vector, ...)` with a constant type. */
#define CALL_AS(constant, function, vector, ...) function((Vector){vector.elements, vector.size, constant}, __VA_ARGS__)
#define CALL_BY_TYPE(function, vector, ...)                                                  \
    (vector.type == TYPE_FLOAT16    ? CALL_AS(TYPE_FLOAT16, function, vector, __VA_ARGS__)   \
     : vector.type == TYPE_BFLOAT16 ? CALL_AS(TYPE_BFLOAT16, function, vector, __VA_ARGS__)  \
     : vector.type == TYPE_FLOAT32  ? CALL_AS(TYPE_FLOAT32, function, vector, __VA_ARGS__)   \
     : vector.type == TYPE_INT32    ? CALL_AS(TYPE_INT32, function, vector, __VA_ARGS__)     \
     : vector.type == TYPE_INT64    ? CALL_AS(TYPE_INT64, function, vector, __VA_ARGS__)     \
                                    : CALL_AS(TYPE_FLOAT64, function, vector, __VA_ARGS__))

typedef enum { NOT_CLIPPED, CLIPPED, NOT_ADDED } ClipResult;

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
    size_t element_size_bytes = type == TYPE_FLOAT16 || type == TYPE_BFLOAT16 ? 2
                                : type == TYPE_FLOAT32 || type == TYPE_INT32  ? 4
                                : type == TYPE_FLOAT64 || type == TYPE_INT64  ? 8
                                                                              : 0;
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

static void add_file_rows(int64_t *totals, int descriptor, const UnalignedInt64 *offsets, size_t row_count,
                          const Py_buffer *buffer, Vector vector, double clip_norm, char *results) {
    for (size_t row = 0; row < row_count; row++) {
        bool is_read = pread(descriptor, buffer->buf, (size_t)buffer->len, offsets[row]) == buffer->len;
        results[row] = (char)(is_read ? add_unit(vector, totals, clip_norm, false) : NOT_ADDED);
    }
}

PyObject *add_clipped_file_rows(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer totals, buffer;
    int descriptor, type;
    const char *offsets;
    Py_ssize_t offsets_size_bytes;
    double clip_norm;
    Vector vector;
    PyObject *results = NULL;
    if (!PyArg_ParseTuple(arguments, "w*iy#w*Cd", &totals, &descriptor, &offsets, &offsets_size_bytes, &buffer, &type,
                          &clip_norm))
        return NULL;
    if (parse_vector(&buffer, type, &vector) && check_output(&totals, vector) &&
        require(1e-100 < clip_norm && clip_norm < 1e100, "clip_norm is out of range") &&
        (results = PyBytes_FromStringAndSize(NULL, offsets_size_bytes / 8)) != NULL) {
        Py_BEGIN_ALLOW_THREADS
        add_file_rows(totals.buf, descriptor, (const UnalignedInt64 *)offsets, (size_t)offsets_size_bytes / 8, &buffer,
                      vector, clip_norm, PyBytes_AS_STRING(results));
        Py_END_ALLOW_THREADS
    }
    PyBuffer_Release(&totals);
    PyBuffer_Release(&buffer);
    return results;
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
