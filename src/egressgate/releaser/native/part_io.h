/* The module's functions for the parts of OutcomeWriter (see _kernel.pyi). */
#pragma once

#include "batch.h"

PyObject *is_plain_json(PyObject *module, PyObject *value);
PyObject *pack_vectors(PyObject *module, PyObject *const *arguments, Py_ssize_t argument_count);
PyObject *read_files(PyObject *module, PyObject *arguments);
