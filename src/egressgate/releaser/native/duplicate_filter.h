/* The DuplicateFilter type of _kernel.pyi. */
#pragma once

#include "batch.h"

extern PyTypeObject duplicate_filter_type;
