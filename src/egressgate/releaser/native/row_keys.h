/* The keys that decide whether a row repeats another. */
#pragma once

#include "batch.h"
#include "siphash.h"

/* The lowest bit of each `low` is set, so zeros stand for a row without a usable unit or ID. */
typedef struct {
    Hash128 identity; /* Of the unit and the row ID. */
    Hash128 content;  /* Of those, and of the row's parsed cells. */
} RowKeys;

PyObject *hash_rows(PyObject *module, PyObject *arguments);
