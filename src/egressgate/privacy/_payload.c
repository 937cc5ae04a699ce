/* Loops over the values of a payload. In Python they were a fifth of a wide release's time, and the releaser's
 * command cannot afford to import numpy. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <stdint.h>
#include <string.h>

_Static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "payloads must be in the native byte order");

#define BLOCK_VALUE_COUNT 256

#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
#define MULTIVERSIONED __attribute__((flatten, target_clones("arch=x86-64-v4", "avx2", "default")))
#else
#define MULTIVERSIONED
#endif

static uint64_t load_value(const char *payload, Py_ssize_t index) {
    uint64_t value;
    memcpy(&value, payload + index * sizeof value, sizeof value);
    return value;
}

static PyObject *scale_values(PyObject *Py_UNUSED(module), PyObject *arguments) {
    const char *payload;
    Py_ssize_t size_bytes;
    double factor;
    if (!PyArg_ParseTuple(arguments, "y#d", &payload, &size_bytes, &factor)) return NULL;
    Py_ssize_t value_count = size_bytes / sizeof(int64_t);
    PyObject *values = PyList_New(value_count);
    for (Py_ssize_t index = 0; values != NULL && index < value_count; index++) {
        PyObject *value = PyFloat_FromDouble((double)(int64_t)load_value(payload, index) * factor);
        if (value == NULL) Py_CLEAR(values);
        else PyList_SET_ITEM(values, index, value);
    }
    return values;
}

static PyObject *add_payloads(PyObject *Py_UNUSED(module), PyObject *arguments) {
    const char *first, *second;
    Py_ssize_t size_bytes, second_size_bytes;
    if (!PyArg_ParseTuple(arguments, "y#y#", &first, &size_bytes, &second, &second_size_bytes)) return NULL;
    if (size_bytes != second_size_bytes || size_bytes % sizeof(int64_t) != 0)
        return PyErr_Format(PyExc_ValueError, "payloads of %zd and %zd bytes cannot be added", size_bytes,
                            second_size_bytes);
    PyObject *sums = PyBytes_FromStringAndSize(NULL, size_bytes);
    Py_ssize_t value_count = size_bytes / sizeof(int64_t);
    for (Py_ssize_t index = 0; sums != NULL && index < value_count; index++) {
        uint64_t sum = load_value(first, index) + load_value(second, index);
        memcpy(PyBytes_AS_STRING(sums) + index * sizeof sum, &sum, sizeof sum);
    }
    return sums;
}

/* Writes the least exponent at which each value fits, and the values rounded to it, with ties to even. */
static inline void write_block(const char *restrict values, Py_ssize_t value_count, int integer_bytes,
                               char *restrict output) {
    uint64_t max_magnitude = 0, odd_limit = (1 << 8 * integer_bytes) - 1;
    for (Py_ssize_t index = 0; index < value_count; index++) {
        uint64_t value = load_value(values, index), sign_mask = (int64_t)value >> 63;
        max_magnitude = Py_MAX(max_magnitude, (value ^ sign_mask) - sign_mask);
    }
    /* The largest integer is odd, so the tie above it, at `odd_limit` half steps, would round out of range. */
    int exponent = Py_MAX(0, 64 - __builtin_clzll(max_magnitude | 1) - 8 * integer_bytes);
    while (exponent < 64 - 8 * integer_bytes && max_magnitude >= ((odd_limit << exponent) + 1) / 2) exponent++;
    *output++ = exponent;
    for (Py_ssize_t index = 0; index < value_count; index++) {
        uint64_t value = load_value(values, index);
        uint16_t integer = (value + ((UINT64_C(1) << exponent) - 1 + (value >> exponent & 1)) / 2) >> exponent;
        memcpy(output + index * integer_bytes, &integer, integer_bytes);
    }
}

MULTIVERSIONED static void write_blocks(const char *values, Py_ssize_t value_count, int integer_bytes, char *output) {
    for (Py_ssize_t start = 0; start < value_count; start += BLOCK_VALUE_COUNT) {
        Py_ssize_t count = Py_MIN(BLOCK_VALUE_COUNT, value_count - start);
        /* A constant size lets the compiler inline `memcpy`. */
        if (integer_bytes == 1) write_block(values + start * sizeof(int64_t), count, 1, output);
        else write_block(values + start * sizeof(int64_t), count, 2, output);
        output += 1 + count * integer_bytes;
    }
}

static PyObject *round_blocks(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer values;
    int integer_bytes;
    if (!PyArg_ParseTuple(arguments, "y*i", &values, &integer_bytes)) return NULL;
    Py_ssize_t value_count = values.len / sizeof(int64_t);
    Py_ssize_t block_count = (value_count + BLOCK_VALUE_COUNT - 1) / BLOCK_VALUE_COUNT;
    PyObject *payload = integer_bytes == 1 || integer_bytes == 2
                            ? PyBytes_FromStringAndSize(NULL, block_count + value_count * integer_bytes)
                            : PyErr_Format(PyExc_ValueError, "integer_size_bytes must be 1 or 2, not %d", integer_bytes);
    if (payload != NULL) {
        PyThreadState *thread_state = PyEval_SaveThread();
        write_blocks(values.buf, value_count, integer_bytes, PyBytes_AS_STRING(payload));
        PyEval_RestoreThread(thread_state);
    }
    PyBuffer_Release(&values);
    return payload;
}

/* Adds `totals` to `noise`, and returns whether each is at most `max_total` in magnitude. */
MULTIVERSIONED static int add_totals(const char *restrict totals, char *restrict noise, Py_ssize_t value_count,
                                     uint64_t max_total) {
    uint64_t max_distance = 0;  /* From -max_total. */
    for (Py_ssize_t index = 0; index < value_count; index++) {
        uint64_t total = load_value(totals, index), sum = total + load_value(noise, index);
        max_distance = Py_MAX(max_distance, total + max_total);
        memcpy(noise + index * sizeof sum, &sum, sizeof sum);
    }
    return max_distance <= 2 * max_total;
}

static PyObject *encode_noised_totals(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer totals, noise, output;
    int integer_bytes;
    unsigned long long max_total;
    if (!PyArg_ParseTuple(arguments, "y*w*w*iK", &totals, &noise, &output, &integer_bytes, &max_total)) return NULL;
    Py_ssize_t value_count = noise.len / sizeof(int64_t);
    Py_ssize_t exponent_count = integer_bytes == 8 ? 0 : (value_count + BLOCK_VALUE_COUNT - 1) / BLOCK_VALUE_COUNT;
    PyObject *result = NULL;
    if ((integer_bytes != 1 && integer_bytes != 2 && integer_bytes != 8) || totals.len != noise.len ||
        output.len != exponent_count + value_count * integer_bytes) {
        PyErr_Format(PyExc_ValueError, "totals of %zd bytes and an output of %zd do not fit %zd integers of %d bytes",
                     totals.len, output.len, value_count, integer_bytes);
    } else {
        PyThreadState *thread_state = PyEval_SaveThread();
        int is_in_range = add_totals(totals.buf, noise.buf, value_count, max_total);
        if (is_in_range && integer_bytes == 8) memcpy(output.buf, noise.buf, output.len);
        else if (is_in_range) write_blocks(noise.buf, value_count, integer_bytes, output.buf);
        PyEval_RestoreThread(thread_state);
        result = PyBool_FromLong(is_in_range);
    }
    PyBuffer_Release(&totals);
    PyBuffer_Release(&noise);
    PyBuffer_Release(&output);
    return result;
}

static PyObject *expand_blocks(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer payload;
    Py_ssize_t value_count, integer_bytes;
    if (!PyArg_ParseTuple(arguments, "y*nn", &payload, &value_count, &integer_bytes)) return NULL;
    PyObject *values = NULL;
    if ((integer_bytes != 1 && integer_bytes != 2) || value_count < 0 || value_count > payload.len ||
        value_count * integer_bytes + (value_count + BLOCK_VALUE_COUNT - 1) / BLOCK_VALUE_COUNT > payload.len)
        PyErr_Format(PyExc_ValueError, "a payload of %zd bytes does not hold %zd integers of %zd bytes", payload.len,
                     value_count, integer_bytes);
    else values = PyBytes_FromStringAndSize(NULL, value_count * sizeof(int64_t));
    const uint8_t *input = payload.buf;
    for (Py_ssize_t start = 0; values != NULL && start < value_count; start += BLOCK_VALUE_COUNT) {
        int exponent = Py_MIN(*input, 64 - 8 * integer_bytes);
        Py_ssize_t end = Py_MIN(start + BLOCK_VALUE_COUNT, value_count);
        input++;
        for (Py_ssize_t index = start; index < end; index++, input += integer_bytes) {
            int64_t integer = integer_bytes == 1 ? (int8_t)input[0] : (int16_t)(input[0] | input[1] << 8);
            uint64_t value = (uint64_t)integer << exponent;
            memcpy(PyBytes_AS_STRING(values) + index * sizeof value, &value, sizeof value);
        }
    }
    PyBuffer_Release(&payload);
    return values;
}

/* Returns the least size, from `min_bytes` on, at which each value is a signed integer. */
MULTIVERSIONED static int find_value_size(const char *values, Py_ssize_t value_count, int min_bytes) {
    uint64_t used_bits = 0;
    for (Py_ssize_t index = 0; index < value_count; index++) {
        uint64_t value = load_value(values, index);
        used_bits |= value ^ (uint64_t)((int64_t)value >> 63);
    }
    return Py_MAX(min_bytes, (64 - __builtin_clzll(used_bits | 1)) / 8 + 1);
}

static PyObject *pack_values(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer values, packed;
    int value_bytes;
    if (!PyArg_ParseTuple(arguments, "y*w*i", &values, &packed, &value_bytes)) return NULL;
    PyObject *result = NULL;
    if (value_bytes < 1 || value_bytes > 8 || values.len % sizeof(int64_t) != 0 || packed.len < values.len) {
        PyErr_Format(PyExc_ValueError, "%zd bytes cannot be packed into %zd, as integers of at least %d", values.len,
                     packed.len, value_bytes);
    } else {
        PyThreadState *thread_state = PyEval_SaveThread();
        Py_ssize_t value_count = values.len / sizeof(int64_t);
        const char *input = values.buf;
        char *output = packed.buf;
        int size = value_bytes = find_value_size(input, value_count, value_bytes);
        /* The next value overwrites the excess of each store. */
        for (Py_ssize_t index = 0; index < value_count; index++) memcpy(output + index * size, input + index * 8, 8);
        PyEval_RestoreThread(thread_state);
        result = PyLong_FromLong(value_bytes);
    }
    PyBuffer_Release(&values);
    PyBuffer_Release(&packed);
    return result;
}

static void store_extended_value(char *values, Py_ssize_t index, uint64_t value, int value_bytes) {
    value = (int64_t)(value << (64 - 8 * value_bytes)) >> (64 - 8 * value_bytes);
    memcpy(values + index * sizeof value, &value, sizeof value);
}

static PyObject *unpack_values(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer packed, values;
    if (!PyArg_ParseTuple(arguments, "y*w*", &packed, &values)) return NULL;
    Py_ssize_t value_count = values.len / sizeof(int64_t), index = 0;
    Py_ssize_t value_bytes = value_count ? packed.len / value_count : 1;
    int is_valid = value_bytes >= 1 && value_bytes <= 8 && packed.len == value_count * value_bytes && values.len % 8 == 0;
    if (is_valid) {
        PyThreadState *thread_state = PyEval_SaveThread();
        const char *input = packed.buf;
        char *output = values.buf;
        for (; index < value_count - 8; index++)
            store_extended_value(output, index, load_value(input + index * value_bytes, 0), value_bytes);
        for (uint64_t value = 0; index < value_count; index++) { /* A load of 8 bytes could pass the end. */
            memcpy(&value, input + index * value_bytes, value_bytes);
            store_extended_value(output, index, value, value_bytes);
        }
        PyEval_RestoreThread(thread_state);
    } else {
        PyErr_Format(PyExc_ValueError, "%zd bytes are not the packed integers of %zd bytes", packed.len, values.len);
    }
    PyBuffer_Release(&packed);
    PyBuffer_Release(&values);
    return is_valid ? Py_NewRef(Py_None) : NULL;
}

static PyMethodDef module_functions[] = {
    {"scale_values", scale_values, METH_VARARGS, NULL},
    {"add_payloads", add_payloads, METH_VARARGS, NULL},
    {"round_blocks", round_blocks, METH_VARARGS, NULL},
    {"encode_noised_totals", encode_noised_totals, METH_VARARGS, NULL},
    {"expand_blocks", expand_blocks, METH_VARARGS, NULL},
    {"pack_values", pack_values, METH_VARARGS, NULL},
    {"unpack_values", unpack_values, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef module_definition = {
    PyModuleDef_HEAD_INIT,
    .m_name = "_payload",
    .m_size = -1,
    .m_methods = module_functions,
};

PyMODINIT_FUNC PyInit__payload(void) { return PyModule_Create(&module_definition); }
