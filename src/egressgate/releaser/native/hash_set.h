/* An immutable set of 64-bit hashes in a bytes object, for the unit register (see _kernel.pyi). */
#pragma once

#include "batch.h"

PyObject *build_hash_set(PyObject *module, PyObject *arguments);
PyObject *mark_absent_rows(PyObject *module, PyObject *arguments);
