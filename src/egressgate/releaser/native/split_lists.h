/* Splits vectors that are stored as text into their elements (see _kernel.pyi). It parses no number. */
#pragma once

#include "batch.h"

PyObject *split_lists(PyObject *module, PyObject *arguments);
