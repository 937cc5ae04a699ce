/* SHA-256 with x86's SHA extensions. Its rounds are latency-bound and leave the memory system idle, so it also
 * prefetches the caller's next operands, which OpenSSL cannot do (journal/wide-vectors.md). */
#pragma once

#include "batch.h"

enum { SHA256_BLOCK_SIZE_BYTES = 64 };

/* As in sums/part_hashing.py, which initializes it and adds the padding. */
typedef struct {
    uint64_t size_bytes;
    uint32_t words[8];
    char partial_block[SHA256_BLOCK_SIZE_BYTES];
} Sha256;

/* The addresses may be invalid. */
typedef struct {
    uintptr_t address;
    size_t size_bytes;
} PrefetchRange;

void add_sha256_data(Sha256 *state, const char *data, size_t size_bytes, const PrefetchRange *ranges, size_t range_count);

/* Return NULL with an exception if `buffer` is not one aligned Sha256, or the processor is unsupported. */
Sha256 *parse_sha256(const Py_buffer *buffer);

PyObject *has_sha_extensions(PyObject *module, PyObject *arguments);
PyObject *update_sha256(PyObject *module, PyObject *arguments);
