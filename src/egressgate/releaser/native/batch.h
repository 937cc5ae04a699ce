/* Converts Python buffers to a Batch. The `parse_` functions need the GIL and raise; the checks do not. */
#pragma once

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "kernel.h"

typedef struct View {
    struct View *previous;
    Py_buffer buffer;
} View;

/* The memory that a batch points into, held until the kernel has finished with it. A zeroed one is empty. */
typedef struct {
    Arena arena;
    View *newest;
} Views;

/* Raise ValueError unless `condition` holds or an exception is already set. Return `condition`. */
bool require(bool condition, const char *message);

/* Return zeroed items, or raise MemoryError and return NULL. */
void *allocate_array(Arena *arena, size_t count, size_t item_size_bytes);

/* Parse a rows.Rows whose elements have one of the struct format codes in `formats`. */
bool parse_rows(Views *views, PyObject *object, const char *formats, size_t start_row, Rows *rows);
bool parse_batch(const Kernel *kernel, PyObject *arguments, Views *views, Batch *batch);
void release_views(Views *views);

/* Return whether every offset, status, dictionary index and label code is in range. */
bool is_valid_rows(const Rows *rows);
bool is_valid_batch(const Kernel *kernel, const Batch *batch);

/* Python's own keyed hash: whoever writes the rows cannot choose keys that collide. It needs no GIL. */
static inline uint64_t hash_key(const void *key, size_t size_bytes) {
    return (uint64_t)PyHash_GetFuncDef()->hash(key, (Py_ssize_t)size_bytes);
}
