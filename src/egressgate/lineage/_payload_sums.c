/* The loops of a merge that visit every value of every payload. They read the spool without the interpreter
 * lock, so threads scale. Sums run in index order, without fused multiply-add. See journal/adapter-merges.md. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <errno.h>
#include <stdint.h>
#include <string.h>
#include <unistd.h>

_Static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "payloads must be in the native byte order");

/* IEEE 754 gives each vector width the same results. */
#if defined(__x86_64__) && defined(__GLIBC__) && !defined(__clang__)
#define MULTIVERSIONED __attribute__((flatten, target_clones("avx2", "default")))
#else
#define MULTIVERSIONED
#endif

enum { BLOCK_VALUE_COUNT = 256, MIN_READ_BYTES = 2048, MAX_READ_BYTES = 65536 };
static const double GRID_STEP = 1.0 / (1 << 30); /* 1 / GRID_BOUND */

typedef struct {
    int64_t descriptor; /* -1 for the spool's memory. */
    int64_t offset, integer_bytes;
} Payload;

typedef struct {
    const Py_buffer *memory;
    int64_t descriptor, offset, size_bytes; /* Of `buffer`. */
    uint8_t buffer[MAX_READ_BYTES];
} Reader;

static int64_t compute_size(const Payload *payload, int64_t value_count) {
    int64_t block_count = (value_count + BLOCK_VALUE_COUNT - 1) / BLOCK_VALUE_COUNT;
    return value_count * payload->integer_bytes + (payload->integer_bytes == 8 ? 0 : block_count);
}

/* Returns the block at value `start`, reading ahead up to value `end`, or NULL with errno set. */
static const uint8_t *read_block(Reader *reader, const Payload *payload, int64_t start, int64_t end) {
    int64_t offset = payload->offset + compute_size(payload, start);
    int64_t size_bytes = compute_size(payload, Py_MIN(BLOCK_VALUE_COUNT, end - start));
    if (payload->descriptor < 0) {
        errno = EIO;
        return offset + size_bytes <= reader->memory->len ? (const uint8_t *)reader->memory->buf + offset : NULL;
    }
    if (reader->descriptor != payload->descriptor || offset < reader->offset ||
        offset + size_bytes > reader->offset + reader->size_bytes) {
        int64_t read_bytes = Py_MAX(MIN_READ_BYTES, Py_MIN(MAX_READ_BYTES, compute_size(payload, end - start)));
        reader->descriptor = payload->descriptor;
        reader->offset = offset;
        do {
            errno = EIO; /* For a file that ends early. */
            reader->size_bytes = pread(payload->descriptor, reader->buffer, read_bytes, offset);
        } while (reader->size_bytes < 0 && errno == EINTR);
        if (reader->size_bytes < size_bytes) return NULL;
    }
    return reader->buffer + (offset - reader->offset);
}

/* Decodes that block in units of the clip norm. Returns its number of values, or 0 with errno set. */
static int decode_block(Reader *reader, const Payload *payload, int64_t start, int64_t end, double *restrict values) {
    const uint8_t *block = read_block(reader, payload, start, end);
    if (block == NULL) return 0;
    int value_count = Py_MIN(BLOCK_VALUE_COUNT, end - start);
    int exponent = Py_MIN(block[0], 64 - 8 * payload->integer_bytes); /* 0 for int64, which has no such byte. */
    double step = (double)(INT64_C(1) << exponent) * GRID_STEP;
#define DECODE_INTEGERS(type, integers)                                         \
    for (int index = 0; index < value_count; index++) {                         \
        type integer;                                                           \
        memcpy(&integer, (integers) + index * sizeof integer, sizeof integer);  \
        values[index] = (double)integer * step;                                 \
    }
    if (payload->integer_bytes == 1) DECODE_INTEGERS(int8_t, block + 1)
    else if (payload->integer_bytes == 2) DECODE_INTEGERS(int16_t, block + 1)
    else DECODE_INTEGERS(int64_t, block)
    return value_count;
}

static int is_valid_payload(const Payload *payload) {
    int64_t size = payload->integer_bytes;
    return payload->offset >= 0 && (size == 1 || size == 2 || size == 8);
}

/* Returns 0 or an errno value. */
MULTIVERSIONED
static int add_payload(Reader *reader, const Payload *payload, int64_t start, int64_t end, double *restrict sums,
                       double divisor, double *restrict quotient_sums) {
    double values[BLOCK_VALUE_COUNT];
    for (int64_t column = 0; column < end - start; column += BLOCK_VALUE_COUNT) {
        int value_count = decode_block(reader, payload, start + column, end, values);
        if (value_count == 0) return errno;
        for (int index = 0; index < value_count; index++) sums[column + index] += values[index];
        if (quotient_sums == NULL) continue;
        for (int index = 0; index < value_count; index++) quotient_sums[column + index] += values[index] / divisor;
    }
    return 0;
}

MULTIVERSIONED
static int add_squares(Reader *reader, const Payload *payload, int64_t end, double *result) {
    double values[BLOCK_VALUE_COUNT], sum = 0;
    for (int64_t start = 0; start < end; start += BLOCK_VALUE_COUNT) {
        int value_count = decode_block(reader, payload, start, end, values);
        if (value_count == 0) return errno;
        for (int index = 0; index < value_count; index++) sum += values[index] * values[index];
    }
    *result = sum;
    return 0;
}

static PyObject *build_result(int error_number) {
    if (error_number == 0) Py_RETURN_NONE;
    errno = error_number;
    return PyErr_SetFromErrno(PyExc_OSError);
}

static PyObject *add_payloads(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer memory, locations, targets, sums, divisors, quotient_sums;
    Py_ssize_t start, end;
    if (!PyArg_ParseTuple(arguments, "y*y*nny*w*y*w*", &memory, &locations, &start, &end, &targets, &sums, &divisors,
                          &quotient_sums))
        return NULL;
    const Payload *payloads = locations.buf;
    Py_ssize_t count = locations.len / sizeof(Payload), width = end - start;
    int is_valid = start >= 0 && start % BLOCK_VALUE_COUNT == 0 && width > 0 && targets.len == 8 * count &&
                   (divisors.len == 0 || (divisors.len == targets.len && quotient_sums.len == sums.len));
    int error_number = is_valid ? 0 : EINVAL;
    Py_BEGIN_ALLOW_THREADS
    Reader reader = {.memory = &memory, .descriptor = -1};
    for (Py_ssize_t index = 0; index < count && error_number == 0; index++) {
        int64_t target = ((const int64_t *)targets.buf)[index];
        if (!is_valid_payload(&payloads[index]) || target < 0 || target >= sums.len / 8 / width) error_number = EINVAL;
        else
            error_number = add_payload(&reader, &payloads[index], start, end, (double *)sums.buf + target * width,
                                       divisors.len ? ((const double *)divisors.buf)[index] : 1,
                                       divisors.len ? (double *)quotient_sums.buf + target * width : NULL);
    }
    Py_END_ALLOW_THREADS
    Py_buffer *buffers[] = {&memory, &locations, &targets, &sums, &divisors, &quotient_sums};
    for (size_t index = 0; index < sizeof buffers / sizeof *buffers; index++) PyBuffer_Release(buffers[index]);
    return build_result(error_number);
}

static PyObject *sum_squares(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer memory, locations, sums;
    Py_ssize_t value_count;
    if (!PyArg_ParseTuple(arguments, "y*y*nw*", &memory, &locations, &value_count, &sums)) return NULL;
    const Payload *payloads = locations.buf;
    Py_ssize_t count = locations.len / sizeof(Payload);
    int error_number = sums.len == 8 * count ? 0 : EINVAL;
    Py_BEGIN_ALLOW_THREADS
    Reader reader = {.memory = &memory, .descriptor = -1};
    for (Py_ssize_t index = 0; index < count && error_number == 0; index++)
        error_number = is_valid_payload(&payloads[index])
                           ? add_squares(&reader, &payloads[index], value_count, (double *)sums.buf + index)
                           : EINVAL;
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&memory);
    PyBuffer_Release(&locations);
    PyBuffer_Release(&sums);
    return build_result(error_number);
}

static PyMethodDef module_functions[] = {
    {"add_payloads", add_payloads, METH_VARARGS, NULL},
    {"sum_squares", sum_squares, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef module_definition = {
    PyModuleDef_HEAD_INIT,
    .m_name = "_payload_sums",
    .m_size = -1,
    .m_methods = module_functions,
};

PyMODINIT_FUNC PyInit__payload_sums(void) { return PyModule_Create(&module_definition); }
