/* The module's functions for the parts of OutcomeWriter (see _kernel.pyi). */
#pragma once

#include "batch.h"

PyObject *pack_floats(PyObject *module, PyObject *argument);
PyObject *read_files(PyObject *module, PyObject *arguments);
