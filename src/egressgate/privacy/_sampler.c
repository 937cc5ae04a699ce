/* The fast path of gaussian.py, which defines the algorithm. It decides a proposal only if a bounded estimate
 * of the acceptance probability proves the exact result. journal/native-sampler.md derives the bound.
 *
 * No branch or address depends on a proposal, except through its decision. There is no state between calls.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <stdint.h>
#include <string.h>

_Static_assert(__BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "proposals must be in the native byte order");

#define SEED_SIZE_BYTES 32
#define PROPOSAL_SIZE_BYTES 12
#define GEOMETRIC_BIT_COUNT 24
#define MAX_OFFSET_BIT_COUNT 50
#define GROUP_PROPOSAL_COUNT 256

#if defined(__x86_64__) && defined(__GLIBC__) && __GNUC__ >= 12
#define MULTIVERSIONED __attribute__((flatten, target_clones("arch=x86-64-v4", "avx2", "default")))
#else
#define MULTIVERSIONED
#endif

typedef struct {
    unsigned int offset_bit_count, scale, bias;
} Parameters;

enum { ACCEPTED = 1, UNDECIDED = 2 };

static const uint32_t POWER_COEFFICIENTS[] = {1016701, 9888282, 59375904, 257890191, 744256774, 1073741764};

static uint32_t multiply_high(uint32_t first, uint32_t second) { return (uint64_t)first * second >> 32; }

/* Unlike __builtin_ctz, this is vectorized on every processor. */
static uint32_t count_trailing_zeros(uint32_t bits) {
    uint32_t counts = ~bits & (bits - 1);
    counts -= counts >> 1 & 0x55555555;
    counts = (counts & 0x33333333) + (counts >> 2 & 0x33333333);
    counts = (counts + (counts >> 4)) & 0x0f0f0f0f;
    counts += counts >> 8;
    return (counts + (counts >> 16)) & 63;
}

/* Returns 2^(30 - fraction / 2^32), with an error below 2^7. */
static uint32_t estimate_power(uint32_t fraction) {
    uint32_t value = POWER_COEFFICIENTS[0];
    for (size_t index = 1; index < Py_ARRAY_LENGTH(POWER_COEFFICIENTS); index++)
        value = POWER_COEFFICIENTS[index] - multiply_high(value, fraction);
    return value;
}

/* Returns 2^29 times the acceptance probability, with an error below 2^8. `blocks_q27` is the magnitude in
 * blocks. The suffix _qN means N fractional bits. */
static uint32_t estimate_probability(Parameters parameters, uint32_t block_index, uint32_t blocks_q27) {
    uint32_t root_q27 = 2 * multiply_high(blocks_q27, parameters.scale);
    uint32_t exponent_q22 = multiply_high(root_q27, root_q27) + parameters.bias - (block_index << 22);
    return estimate_power(exponent_q22 << 10) >> Py_MIN(exponent_q22 >> 22, 31);
}

MULTIVERSIONED static void decide_group(Parameters parameters, const char *restrict proposals, size_t proposal_count,
                                        uint64_t *restrict values, uint32_t *restrict decisions) {
    for (size_t index = 0; index < proposal_count; index++) {
        uint32_t low, middle, high;
        memcpy(&low, proposals + index * PROPOSAL_SIZE_BYTES, 4);
        memcpy(&middle, proposals + index * PROPOSAL_SIZE_BYTES + 4, 4);
        memcpy(&high, proposals + index * PROPOSAL_SIZE_BYTES + 8, 4);
        uint64_t offset = ((uint64_t)middle << 32 | low) & ((UINT64_C(1) << parameters.offset_bit_count) - 1);
        uint64_t is_negative = middle >> 19 & 1;
        uint32_t uniform = middle >> 20 | (high & 0xff) << 12;
        uint32_t block_index = count_trailing_zeros(high >> 8 | 1 << GEOMETRIC_BIT_COUNT);

        uint64_t position = (uint64_t)block_index << parameters.offset_bit_count | offset;
        uint32_t blocks_q27 = (position + is_negative) << (59 - parameters.offset_bit_count) >> 32;
        uint32_t threshold = estimate_probability(parameters, block_index, blocks_q27) >> 9;
        uint32_t is_undecided = (uniform + 1 - threshold <= 2) | (block_index == GEOMETRIC_BIT_COUNT);
        values[index] = position ^ -is_negative;
        decisions[index] = is_undecided * UNDECIDED | (uniform < threshold) * ACCEPTED;
    }
}

#ifdef __x86_64__
#include "_sampler_avx2.h"
#endif

/* Returns the number of decided proposals. It stops at the first undecided one, or when `output` is full. */
static size_t decide_proposals(Parameters parameters, const char *proposals, size_t proposal_count, char *output,
                               size_t max_sample_count, size_t *sample_count) {
    uint64_t values[GROUP_PROPOSAL_COUNT];
    uint32_t decisions[GROUP_PROPOSAL_COUNT];
    size_t decided_count = 0, accepted_count = 0, group_size, index;
#ifdef __x86_64__
    if (__builtin_cpu_supports("avx2"))
        decided_count = decide_groups_avx2(parameters, proposals, proposal_count, output, max_sample_count, &accepted_count);
#endif
    do {
        group_size = Py_MIN(proposal_count - decided_count, max_sample_count - accepted_count);
        group_size = Py_MIN(group_size, GROUP_PROPOSAL_COUNT);
        decide_group(parameters, proposals + decided_count * PROPOSAL_SIZE_BYTES, group_size, values, decisions);
        for (index = 0; index < group_size && !(decisions[index] & UNDECIDED); index++) {
            memcpy(output + accepted_count * sizeof *values, values + index, sizeof *values);
            accepted_count += decisions[index];
        }
        decided_count += index;
    } while (group_size > 0 && index == group_size);
    explicit_bzero(values, sizeof values);
    *sample_count = accepted_count;
    return decided_count;
}

static int check_parameters(Parameters parameters) {
    if (parameters.offset_bit_count <= MAX_OFFSET_BIT_COUNT) return 1;
    PyErr_Format(PyExc_ValueError, "offset_bit_count must be at most %d, not %u", MAX_OFFSET_BIT_COUNT,
                 parameters.offset_bit_count);
    return 0;
}

static PyObject *select_samples(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer proposals, output;
    Parameters parameters;
    if (!PyArg_ParseTuple(arguments, "y*w*III", &proposals, &output, &parameters.offset_bit_count,
                          &parameters.scale, &parameters.bias))
        return NULL;
    PyObject *result = NULL;
    if (check_parameters(parameters)) {
        size_t sample_count;
        PyThreadState *thread_state = PyEval_SaveThread();
        size_t decided_count = decide_proposals(parameters, proposals.buf, proposals.len / PROPOSAL_SIZE_BYTES,
                                                output.buf, output.len / sizeof(int64_t), &sample_count);
        PyEval_RestoreThread(thread_state);
        result = Py_BuildValue("nn", (Py_ssize_t)decided_count, (Py_ssize_t)sample_count);
    }
    PyBuffer_Release(&proposals);
    PyBuffer_Release(&output);
    return result;
}

#if defined(__x86_64__) && (__GNUC__ >= 11 || __clang_major__ >= 19)
#include "_sampler_vaes.h"
#else
#define has_vaes_kernel() 0
#define decide_keystream(...) 0
#endif

static PyObject *select_keystream_samples(PyObject *Py_UNUSED(module), PyObject *arguments) {
    const char *seed;
    Py_ssize_t seed_size_bytes;
    unsigned int noise_block_index, start;
    Py_buffer output;
    Parameters parameters;
    if (!PyArg_ParseTuple(arguments, "y#IIw*III", &seed, &seed_size_bytes, &noise_block_index, &start, &output,
                          &parameters.offset_bit_count, &parameters.scale, &parameters.bias))
        return NULL;
    PyObject *result = NULL;
    if (seed_size_bytes != SEED_SIZE_BYTES || !has_vaes_kernel()) {
        PyErr_Format(PyExc_ValueError, "this function needs VAES and a seed of %d bytes", SEED_SIZE_BYTES);
    } else if (check_parameters(parameters)) {
        size_t sample_count = 0;
        PyThreadState *thread_state = PyEval_SaveThread();
        size_t end = decide_keystream(parameters, seed, noise_block_index, start, output.buf,
                                      output.len / sizeof(int64_t), &sample_count);
        PyEval_RestoreThread(thread_state);
        result = Py_BuildValue("nn", (Py_ssize_t)end, (Py_ssize_t)sample_count);
    }
    PyBuffer_Release(&output);
    return result;
}

static PyMethodDef module_functions[] = {
    {"select_samples", select_samples, METH_VARARGS, NULL},
    {"select_keystream_samples", select_keystream_samples, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef module_definition = {
    PyModuleDef_HEAD_INIT,
    .m_name = "_sampler",
    .m_size = -1,
    .m_methods = module_functions,
};

PyMODINIT_FUNC PyInit__sampler(void) {
    PyObject *module = PyModule_Create(&module_definition);
    if (module != NULL && PyModule_AddObjectRef(module, "HAS_VAES_KERNEL", has_vaes_kernel() ? Py_True : Py_False) < 0)
        Py_CLEAR(module);
    return module;
}
