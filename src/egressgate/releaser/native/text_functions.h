/* The module's functions on text (see _kernel.pyi). Each checks its arguments, then releases the GIL. */
#pragma once

#include "batch.h"

PyObject *fold_labels(PyObject *module, PyObject *arguments);
PyObject *scan_rows(PyObject *module, PyObject *arguments);
PyObject *split_json_lines(PyObject *module, PyObject *arguments);
