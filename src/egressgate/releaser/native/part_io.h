/* The module's functions for the parts of OutcomeWriter (see _kernel.pyi). */
#pragma once

#include "batch.h"

PyObject *has_json_types(PyObject *module, PyObject *row);
PyObject *pack_vectors(PyObject *module, PyObject *const *arguments, Py_ssize_t argument_count);
PyObject *read_files(PyObject *module, PyObject *arguments);
