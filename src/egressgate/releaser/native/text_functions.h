/* The module's functions on text (see _kernel.pyi). Each checks its arguments, then releases the GIL. */
#pragma once

#include "batch.h"

/* Call this with the GIL. */
size_t count_occurrences(const char *text, size_t size_bytes, char byte);

PyObject *count_byte(PyObject *module, PyObject *arguments);
PyObject *fold_labels(PyObject *module, PyObject *arguments);
PyObject *scan_rows(PyObject *module, PyObject *arguments);
PyObject *split_delimited_rows(PyObject *module, PyObject *arguments);
PyObject *split_json_lines(PyObject *module, PyObject *arguments);
