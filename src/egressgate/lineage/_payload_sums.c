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

/* A stripe of a wide update: see stripes.py. Algorithm 6 fixes the order of every operation below. */
enum { SEGMENT_VALUE_COUNT = 65536, LANE_COUNT = 32, MAX_CENTER_GROUP_COUNT = 64, TILE_VALUE_COUNT = 2048 };

typedef struct {
    Py_buffer memory, locations, boundaries, counts, center, squares;
    Py_ssize_t width, release_count, group_count;
} Stripe;

#define STRIPE_FORMAT "y*y*y*y*nw*w*"
#define STRIPE_FIELDS(s) &s.memory, &s.locations, &s.boundaries, &s.counts, &s.width, &s.center, &s.squares

static Py_ssize_t count_padded_values(const Stripe *stripe) {
    return (stripe->width + SEGMENT_VALUE_COUNT - 1) / SEGMENT_VALUE_COUNT * SEGMENT_VALUE_COUNT;
}

/* Returns the sums of squares of the segment of `column`. */
static double *get_squares(const Stripe *stripe, int64_t column) {
    Py_ssize_t length = stripe->release_count + 2 * stripe->group_count + 1;
    return (double *)stripe->squares.buf + column / SEGMENT_VALUE_COUNT * length;
}

static int validate_stripe(Stripe *stripe) {
    const int64_t *boundaries = stripe->boundaries.buf;
    stripe->release_count = stripe->locations.len / sizeof(Payload);
    stripe->group_count = stripe->counts.len / 8;
    Py_ssize_t padded_count = count_padded_values(stripe);
    if (stripe->width <= 0 || stripe->boundaries.len != stripe->counts.len + 8 || stripe->center.len < 8 * padded_count ||
        (char *)get_squares(stripe, padded_count) != (char *)stripe->squares.buf + stripe->squares.len)
        return EINVAL;
    for (Py_ssize_t group = 0; group < stripe->group_count; group++)
        if (boundaries[group] >= boundaries[group + 1]) return EINVAL;
    return boundaries[0] == 0 && boundaries[stripe->group_count] == stripe->release_count ? 0 : EINVAL;
}

static void release_stripe(Stripe *stripe) {
    Py_buffer *buffers[] = {&stripe->memory, &stripe->locations, &stripe->boundaries,
                            &stripe->counts, &stripe->center,    &stripe->squares};
    for (size_t index = 0; index < sizeof buffers / sizeof *buffers; index++) PyBuffer_Release(buffers[index]);
}

/* Value i goes to lane i mod 16. The upper half of the lanes is then added to the lower half, until one is left. */
static double sum_block_squares(const double *restrict values) {
    typedef double Lanes __attribute__((vector_size(32), aligned(8), may_alias));
    const Lanes *vectors = (const Lanes *)values;
    Lanes sums[4] = {0};
    for (int index = 0; index < BLOCK_VALUE_COUNT / 4; index += 4)
        for (int part = 0; part < 4; part++) sums[part] += vectors[index + part] * vectors[index + part];
    Lanes folded = (sums[0] + sums[2]) + (sums[1] + sums[3]);
    return (folded[0] + folded[2]) + (folded[1] + folded[3]);
}

/* Sums a group's blocks at `column`, padded with zeros. With `squares`, it adds to those of the releases and the group. */
static int sum_group_blocks(Reader *reader, const Stripe *stripe, int64_t group, int64_t column, double *restrict sums,
                            double *squares) {
    const int64_t *boundaries = stripe->boundaries.buf;
    _Alignas(64) double values[BLOCK_VALUE_COUNT];
    double block_squares = 0;
    for (int64_t row = boundaries[group]; row < boundaries[group + 1]; row++) {
        const Payload *payload = (const Payload *)stripe->locations.buf + row;
        double *target = row == boundaries[group] ? sums : values;
        if (!is_valid_payload(payload)) return EINVAL;
        int value_count = decode_block(reader, payload, column, stripe->width, target);
        if (value_count == 0) return errno;
        for (int index = value_count; index < BLOCK_VALUE_COUNT; index++) target[index] = 0;
        if (squares != NULL) squares[row] += block_squares = sum_block_squares(target);
        if (target == sums) continue;
        for (int index = 0; index < BLOCK_VALUE_COUNT; index++) sums[index] += values[index];
    }
    if (squares != NULL)
        squares[stripe->release_count + group] +=
            boundaries[group + 1] - boundaries[group] == 1 ? block_squares : sum_block_squares(sums);
    return 0;
}

typedef struct {
    uint8_t low, high;
} Comparator;

/* Batcher's merge exchange (Knuth, 5.2.2M), without the comparators that the two middle outputs do not need. */
static int build_median_network(int count, Comparator *network) {
    Comparator sorter[MAX_CENTER_GROUP_COUNT * MAX_CENTER_GROUP_COUNT / 2];
    int length = 0, top = 1, kept_count = 0;
    while (2 * top < count) top *= 2;
    for (int p = top; p > 0; p /= 2)
        for (int q = top, r = 0, d = p; d > 0; d = q - p, q /= 2, r = p)
            for (int index = 0; index < count - d; index++)
                if ((index & p) == r) sorter[length++] = (Comparator){index, index + d};
    uint64_t needed = UINT64_C(1) << (count - 1) / 2 | UINT64_C(1) << count / 2;
    for (int index = length - 1; index >= 0; index--) {
        uint64_t inputs = UINT64_C(1) << sorter[index].low | UINT64_C(1) << sorter[index].high;
        if (needed & inputs) needed |= inputs;
        else sorter[index].high = 0;
    }
    for (int index = 0; index < length; index++)
        if (sorter[index].high) network[kept_count++] = sorter[index];
    return kept_count;
}

/* The means are finite, and none is -0.0. */
static void order_lanes(double *restrict low, double *restrict high) {
#pragma GCC unroll 1 /* GCC 12 would unroll it completely, and then not vectorize it. */
    for (int lane = 0; lane < LANE_COUNT; lane++) {
        double first = low[lane], second = high[lane];
        low[lane] = first < second ? first : second;
        high[lane] = first > second ? first : second;
    }
}

MULTIVERSIONED
static int compute_medians(Reader *reader, const Stripe *stripe, const int64_t *groups, int count) {
    enum { SLICE_COUNT = BLOCK_VALUE_COUNT / LANE_COUNT };
    Comparator network[MAX_CENTER_GROUP_COUNT * MAX_CENTER_GROUP_COUNT / 2];
    int comparator_count = build_median_network(count, network);
    _Alignas(64) double sums[BLOCK_VALUE_COUNT], means[SLICE_COUNT][MAX_CENTER_GROUP_COUNT + 1][LANE_COUNT];
    for (int64_t column = 0; column < stripe->width; column += BLOCK_VALUE_COUNT) {
        for (int index = 0; index < count; index++) {
            int error_number = sum_group_blocks(reader, stripe, groups[index], column, sums, NULL);
            if (error_number) return error_number;
            double reciprocal = 1 / ((const double *)stripe->counts.buf)[groups[index]];
            for (int slice = 0; slice < SLICE_COUNT; slice++)
                for (int lane = 0; lane < LANE_COUNT; lane++)
                    means[slice][index][lane] = sums[slice * LANE_COUNT + lane] * reciprocal;
        }
        double *center = (double *)stripe->center.buf + column;
        for (int slice = 0; slice < SLICE_COUNT; slice++) {
            double(*rows)[LANE_COUNT] = means[slice];
            for (int index = 0; index < comparator_count; index++)
                order_lanes(rows[network[index].low], rows[network[index].high]);
            for (int lane = 0; lane < LANE_COUNT; lane++)
                center[slice * LANE_COUNT + lane] = (rows[(count - 1) / 2][lane] + rows[count / 2][lane]) / 2;
        }
        get_squares(stripe, column)[stripe->release_count + 2 * stripe->group_count] += sum_block_squares(center);
    }
    return 0;
}

/* A tile of the center and the total stays in the cache while every group is added to it. */
MULTIVERSIONED
static int add_group_range(Reader *reader, const Stripe *stripe, int64_t start, int64_t end, const double *factors,
                           double *total) {
    _Alignas(64) double sums[BLOCK_VALUE_COUNT];
    for (int64_t tile = 0; tile < stripe->width; tile += TILE_VALUE_COUNT) {
        double *squares = get_squares(stripe, tile), *residual_squares = squares + stripe->release_count + stripe->group_count;
        for (int64_t group = start; group < end; group++) {
            double count = ((const double *)stripe->counts.buf)[group], factor = factors[group];
            for (int64_t column = tile; column < Py_MIN(tile + TILE_VALUE_COUNT, stripe->width); column += BLOCK_VALUE_COUNT) {
                int error_number = sum_group_blocks(reader, stripe, group, column, sums, squares);
                if (error_number) return error_number;
                const double *restrict center = (const double *)stripe->center.buf + column;
                double *restrict totals = total + column;
                for (int index = 0; index < BLOCK_VALUE_COUNT; index++) totals[index] += sums[index] * factor;
                for (int index = 0; index < BLOCK_VALUE_COUNT; index++) sums[index] -= center[index] * count;
                residual_squares[group] += sum_block_squares(sums);
            }
        }
    }
    return 0;
}

static PyObject *compute_center(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Stripe stripe;
    Py_buffer groups;
    if (!PyArg_ParseTuple(arguments, STRIPE_FORMAT "y*", STRIPE_FIELDS(stripe), &groups)) return NULL;
    Py_ssize_t count = groups.len / 8;
    int error_number = count > 0 && count <= MAX_CENTER_GROUP_COUNT ? validate_stripe(&stripe) : EINVAL;
    for (Py_ssize_t index = 0; index < count && error_number == 0; index++)
        if (((const uint64_t *)groups.buf)[index] >= (uint64_t)stripe.group_count) error_number = EINVAL;
    Py_BEGIN_ALLOW_THREADS
    Reader reader = {.memory = &stripe.memory, .descriptor = -1};
    if (error_number == 0) error_number = compute_medians(&reader, &stripe, groups.buf, count);
    Py_END_ALLOW_THREADS
    release_stripe(&stripe);
    PyBuffer_Release(&groups);
    return build_result(error_number);
}

static PyObject *add_groups(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Stripe stripe;
    Py_ssize_t start, end;
    Py_buffer factors, total;
    if (!PyArg_ParseTuple(arguments, STRIPE_FORMAT "nny*w*", STRIPE_FIELDS(stripe), &start, &end, &factors, &total))
        return NULL;
    int error_number = validate_stripe(&stripe);
    if (start < 0 || end > stripe.group_count || factors.len != stripe.counts.len ||
        total.len < 8 * count_padded_values(&stripe))
        error_number = EINVAL;
    Py_BEGIN_ALLOW_THREADS
    Reader reader = {.memory = &stripe.memory, .descriptor = -1};
    if (error_number == 0) error_number = add_group_range(&reader, &stripe, start, end, factors.buf, total.buf);
    Py_END_ALLOW_THREADS
    release_stripe(&stripe);
    PyBuffer_Release(&factors);
    PyBuffer_Release(&total);
    return build_result(error_number);
}

static PyMethodDef module_functions[] = {
    {"add_payloads", add_payloads, METH_VARARGS, NULL},
    {"sum_squares", sum_squares, METH_VARARGS, NULL},
    {"compute_center", compute_center, METH_VARARGS, NULL},
    {"add_groups", add_groups, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef module_definition = {
    PyModuleDef_HEAD_INIT,
    .m_name = "_payload_sums",
    .m_size = -1,
    .m_methods = module_functions,
};

PyMODINIT_FUNC PyInit__payload_sums(void) {
    PyObject *module = PyModule_Create(&module_definition);
    if (module != NULL && PyModule_AddIntMacro(module, SEGMENT_VALUE_COUNT) < 0) Py_CLEAR(module);
    return module;
}
