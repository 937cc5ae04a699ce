/* The least work of clipping rows to norm 1 and summing them on the integer grid. It uses no product code. */
#include <math.h>
#include <stdint.h>

/* Returns the number of rows whose integer norm exceeds the grid's bound. */
int clip_rows(const float *restrict rows, int64_t *restrict totals, int row_count, int value_count) {
    int excess_count = 0;
    for (; row_count > 0; row_count--, rows += value_count) {
        double squared_norm = 0;
        for (int index = 0; index < value_count; index++) squared_norm += (double)rows[index] * rows[index];
        double scale = 0x1p30 / fmax(1, sqrt(squared_norm));
        int64_t squared_grid_norm = 0;
        for (int index = 0; index < value_count; index++) {
            int64_t value = (int32_t)(scale * rows[index]);
            squared_grid_norm += value * value;
            totals[index] += value;
        }
        excess_count += squared_grid_norm > INT64_C(1) << 60;
    }
    return excess_count;
}
