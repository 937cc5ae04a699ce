/* The Python interface of the sampler, and its source of bits: the kernel's generator, through getentropy.
 *
 * All state is on the stack of one call, and is erased before the call returns. So threads share nothing, a
 * fork copies no unused bits, and there is no seed.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <errno.h>
#include <setjmp.h>
#include <string.h>
#include <unistd.h>

#include "sampler.h"

#define BUFFER_WORD_COUNT 32 /* getentropy returns at most 256 bytes. */
#define BIT_LIMIT_ERROR (-1)

struct RandomSource {
    uint64_t words[BUFFER_WORD_COUNT];
    int unread_word_count;
    uint64_t bits; /* The `unread_bit_count` low bits are unused. */
    int unread_bit_count;
    int sample_word_count; /* Words that the current sample has loaded. */
    int error;             /* An errno value, or BIT_LIMIT_ERROR. */
    jmp_buf failure_target;
};

static _Noreturn void abort_draw(RandomSource *source, int error) {
    source->error = error;
    longjmp(source->failure_target, 1);
}

/* Discards the unread bits. That depends only on their count, never on their values, so it adds no bias. */
static void load_word(RandomSource *source) {
    if (++source->sample_word_count > MAX_BITS_PER_SAMPLE / 64) abort_draw(source, BIT_LIMIT_ERROR);
    if (source->unread_word_count == 0) {
        if (getentropy(source->words, sizeof source->words) != 0) abort_draw(source, errno);
        source->unread_word_count = BUFFER_WORD_COUNT;
    }
    source->bits = source->words[--source->unread_word_count];
    source->unread_bit_count = 64;
}

uint64_t draw_bits(RandomSource *source, int bit_count) {
    if (source->unread_bit_count < bit_count) load_word(source);
    uint64_t value = source->bits & ((UINT64_C(1) << bit_count) - 1);
    source->bits >>= bit_count;
    source->unread_bit_count -= bit_count;
    return value;
}

/* Returns false, and sets `source->error`, if the random source failed. */
static bool draw_samples(RandomSource *source, uint64_t sigma, char *output, size_t sample_count) {
    if (setjmp(source->failure_target) != 0) return false;
    for (size_t index = 0; index < sample_count; index++) {
        int64_t sample;
        source->sample_word_count = 0;
        while (!try_gaussian(source, sigma, &sample)) continue;
        memcpy(output + index * sizeof sample, &sample, sizeof sample);
    }
    return true;
}

static PyObject *fill_buffer(Py_buffer *output, long long sigma) {
    if (sigma < 1 || (uint64_t)sigma > MAX_SIGMA)
        return PyErr_Format(PyExc_ValueError, "sigma must be between 1 and 2^50, not %lld", sigma);
    if (output->len % sizeof(int64_t) != 0)
        return PyErr_Format(PyExc_ValueError, "an output of %zd bytes is not an int64 array", output->len);

    RandomSource source = {0};
    PyThreadState *thread_state = PyEval_SaveThread();
    bool is_complete = draw_samples(&source, sigma, output->buf, output->len / sizeof(int64_t));
    int error = source.error;
    explicit_bzero(&source, sizeof source);
    PyEval_RestoreThread(thread_state);

    if (is_complete) Py_RETURN_NONE;
    if (error == BIT_LIMIT_ERROR)
        return PyErr_Format(PyExc_OSError, "the system's random source is not uniform: %d bits gave no sample",
                            MAX_BITS_PER_SAMPLE);
    errno = error;
    return PyErr_SetFromErrno(PyExc_OSError);
}

static PyObject *fill_gaussian(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer output;
    long long sigma;
    if (!PyArg_ParseTuple(arguments, "w*L", &output, &sigma)) return NULL;
    PyObject *result = fill_buffer(&output, sigma);
    PyBuffer_Release(&output);
    return result;
}

static PyMethodDef module_functions[] = {
    {"fill_gaussian", fill_gaussian, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef module_definition = {
    PyModuleDef_HEAD_INIT,
    .m_name = "_sampler",
    .m_size = -1,
    .m_methods = module_functions,
};

PyMODINIT_FUNC PyInit__sampler(void) { return PyModule_Create(&module_definition); }
