/* Parses vectors of plain decimal numbers, such as `[1.5, -2e-3]`, to the nearest doubles (see _kernel.pyi). */
#pragma once

#include "batch.h"

PyObject *parse_plain_vectors(PyObject *module, PyObject *argument);
