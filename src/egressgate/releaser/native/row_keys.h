/* The keys that decide whether a row repeats another. */
#pragma once

#include "batch.h"

/* A keyed 128-bit hash. The lowest bit of `low` is set, so a zeroed one stands for no key. */
typedef struct __attribute__((packed, may_alias)) {
    uint64_t high, low;
} Hash128;

typedef struct {
    Hash128 identity; /* Of the unit and the row ID. */
    Hash128 content;  /* Of those, and of the row's parsed cells. */
} RowKeys;

PyObject *hash_rows(PyObject *module, PyObject *arguments);
