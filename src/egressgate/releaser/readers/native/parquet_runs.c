/* Decodes Parquet's run-length and bit-packed hybrid encoding a run at a time (see _parquet_runs.pyi).
 *
 * A list column has a repetition level and a definition level for every element. pyarrow expands them all,
 * which is most of its time on vectors. Nearly all have the same value, so this lists only the others.
 */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>
#include <stddef.h>

enum {
    MAX_LEVEL_COUNT = 1 << 24, /* As in parquet_pages.py. */
    LEVEL_BIT_COUNT = 2,       /* A list that is not nested has levels of at most 3. */
    LEVEL_MASK = (1 << LEVEL_BIT_COUNT) - 1,
    MAX_INDEX_BIT_COUNT = 32,
    ROW_NULL_VALUE = 1, /* As in results.RowStatus. */
};

typedef struct {
    const uint8_t *position;
    const uint8_t *end;
    size_t bit_count;       /* Of each value. */
    size_t remaining_count; /* Of values. */
} RunReader;

typedef struct {
    size_t count;
    const uint8_t *packed; /* NULL if the run repeats `value`. */
    uint32_t value;
} Run;

/* Return false if the next run is empty, or does not end within the input. */
static inline bool read_run(RunReader *reader, Run *run) {
    uint64_t header = 0;
    for (int shift = 0;; shift += 7) {
        if (reader->position == reader->end || shift > 28) return false;
        header |= (uint64_t)(*reader->position & 0x7f) << shift;
        if (*reader->position++ < 0x80) break;
    }
    bool is_packed = header & 1;
    uint64_t count = is_packed ? 8 * (header >> 1) : header >> 1;
    *run = (Run){.count = count < reader->remaining_count ? (size_t)count : reader->remaining_count};
    size_t size_bytes = ((is_packed ? run->count : 1) * reader->bit_count + 7) / 8;
    if (count == 0 || size_bytes > (size_t)(reader->end - reader->position)) return false;
    if (is_packed) {
        run->packed = reader->position;
    } else {
        for (size_t index = 0; index < size_bytes; index++)
            run->value |= (uint32_t)reader->position[index] << 8 * index;
    }
    reader->position += size_bytes;
    reader->remaining_count -= run->count;
    return true;
}

/* Levels */

/* Each item is a level's position, shifted left by LEVEL_BIT_COUNT, plus its value. */
typedef struct {
    int32_t *items;
    size_t count;
} Levels;

/* List the levels below `max_level` (1 to 3). `levels->items` has room for every level. */
static inline bool find_lower_levels(const Py_buffer *input, size_t count, uint32_t max_level,
                                     Levels *levels) {
    size_t bit_count = max_level == 1 ? 1 : 2;
    uint32_t mask = (1u << bit_count) - 1, max_level_byte = 0xff / mask * max_level;
    RunReader reader = {input->buf, (const uint8_t *)input->buf + input->len, bit_count, count};
    int32_t *item = levels->items;
    Run run;
    for (size_t start = 0; start < count; start += run.count) {
        if (!read_run(&reader, &run) || run.value > max_level) return false;
        for (size_t index = 0; run.packed == NULL && run.value != max_level && index < run.count; index++)
            *item++ = (int32_t)((start + index) << LEVEL_BIT_COUNT | run.value);
        for (size_t byte = 0; run.packed != NULL && 8 * byte < run.count * bit_count; byte++) {
            for (uint32_t differences = run.packed[byte] ^ max_level_byte; differences != 0;) {
                size_t shift = (size_t)__builtin_ctz(differences) & ~(bit_count - 1);
                size_t index = (8 * byte + shift) >> (bit_count - 1);
                uint32_t level = run.packed[byte] >> shift & mask;
                if (index >= run.count) break; /* The rest of the byte is padding. */
                if (level > max_level) return false;
                *item++ = (int32_t)((start + index) << LEVEL_BIT_COUNT | level);
                differences &= ~(mask << shift);
            }
        }
    }
    levels->count = (size_t)(item - levels->items);
    return true;
}

/* Turn `rows` into element offsets, with one more for the end, and `gaps` into the indexes of null elements.
 * A level below `element_level` is a row without elements: an empty list, or one level lower, a null. */
static bool build_rows(size_t level_count, int element_level, Levels *rows, Levels *gaps, uint8_t *statuses) {
    rows->items[rows->count] = (int32_t)(level_count << LEVEL_BIT_COUNT);
    int32_t empty_row_count = 0;
    size_t gap_index = 0, null_count = 0;
    for (size_t row = 0; row <= rows->count; row++) {
        int32_t position = rows->items[row] >> LEVEL_BIT_COUNT;
        for (; gap_index < gaps->count && gaps->items[gap_index] >> LEVEL_BIT_COUNT < position; gap_index++) {
            if ((gaps->items[gap_index] & LEVEL_MASK) < element_level) return false;
            gaps->items[null_count++] = (gaps->items[gap_index] >> LEVEL_BIT_COUNT) - empty_row_count;
        }
        rows->items[row] = position - empty_row_count;
        statuses[row] = 0;
        if (gap_index == gaps->count || gaps->items[gap_index] >> LEVEL_BIT_COUNT != position) continue;
        int level = gaps->items[gap_index] & LEVEL_MASK;
        if (level >= element_level) continue;
        if (rows->items[row + 1] >> LEVEL_BIT_COUNT != position + 1) return false;
        if (level < element_level - 1) statuses[row] = ROW_NULL_VALUE;
        empty_row_count++;
        gap_index++;
    }
    gaps->count = null_count;
    return true;
}

/* A row without elements can be null; every other row of a fixed-size list has `list_size` elements. The
 * last row may continue in the next page. */
static bool has_list_size(const Levels *rows, const uint8_t *statuses, int list_size) {
    bool is_valid = true;
    for (size_t row = 0; list_size >= 0 && row + 1 < rows->count; row++)
        is_valid &= statuses[row] == ROW_NULL_VALUE || rows->items[row + 1] - rows->items[row] == list_size;
    return is_valid;
}

static PyObject *decode_levels(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer repetition, definition;
    int level_count, element_level, max_level, list_size;
    if (!PyArg_ParseTuple(arguments, "y*y*iiii", &repetition, &definition, &level_count, &element_level,
                          &max_level, &list_size)) {
        return NULL;
    }
    bool is_valid = 0 <= level_count && level_count <= MAX_LEVEL_COUNT && 1 <= element_level &&
                    element_level <= max_level && max_level <= LEVEL_MASK;
    /* This has room for the worst case, but only the memory pages that are written become resident. */
    size_t capacity = is_valid ? (size_t)level_count + 1 : 1;
    int32_t *memory = malloc(capacity * (2 * sizeof(int32_t) + sizeof(uint8_t)));
    PyObject *result = NULL;
    if (memory == NULL) {
        PyErr_NoMemory();
    } else {
        Levels rows = {memory, 0}, gaps = {memory + capacity, 0};
        uint8_t *statuses = (uint8_t *)(memory + 2 * capacity);
        Py_BEGIN_ALLOW_THREADS
        is_valid = is_valid && find_lower_levels(&repetition, capacity - 1, 1, &rows) &&
                   find_lower_levels(&definition, capacity - 1, (uint32_t)max_level, &gaps) &&
                   build_rows(capacity - 1, element_level, &rows, &gaps, statuses) &&
                   has_list_size(&rows, statuses, list_size);
        Py_END_ALLOW_THREADS
        result = is_valid ? Py_BuildValue("y#y#y#", rows.items, (Py_ssize_t)(4 * (rows.count + 1)), statuses,
                                          (Py_ssize_t)rows.count, gaps.items, (Py_ssize_t)(4 * gaps.count))
                          : PyErr_Format(PyExc_ValueError, "a page has invalid levels");
    }
    free(memory);
    PyBuffer_Release(&repetition);
    PyBuffer_Release(&definition);
    return result;
}

/* Values */

static inline uint32_t unpack_value(const RunReader *reader, const uint8_t *packed, size_t index) {
    const uint8_t *start = packed + index * reader->bit_count / 8;
    uint64_t word = 0;
    if (reader->end - start >= (ptrdiff_t)sizeof word) {
        memcpy(&word, start, sizeof word);
    } else {
        memcpy(&word, start, (size_t)(reader->end - start));
    }
    return (uint32_t)(word >> index * reader->bit_count % 8 & ((UINT64_C(1) << reader->bit_count) - 1));
}

/* Inlined, so that `size_bytes` is a constant. */
static inline __attribute__((always_inline)) bool gather_values(const Py_buffer *input,
                                                                const Py_buffer *dictionary,
                                                                size_t size_bytes, const Py_buffer *output) {
    size_t count = (size_t)output->len / size_bytes, dictionary_size = (size_t)dictionary->len / size_bytes;
    const uint8_t *bytes = input->buf, *entries = dictionary->buf;
    if (count == 0) return true;
    if (input->len == 0 || bytes[0] > MAX_INDEX_BIT_COUNT) return false;
    RunReader reader = {bytes + 1, bytes + input->len, bytes[0], count};
    char *value = output->buf;
    for (Run run; reader.remaining_count > 0;) {
        if (!read_run(&reader, &run)) return false;
        for (size_t position = 0; position < run.count; position++, value += size_bytes) {
            size_t index = run.packed == NULL ? run.value : unpack_value(&reader, run.packed, position);
            if (index >= dictionary_size) return false;
            memcpy(value, entries + index * size_bytes, size_bytes);
        }
    }
    return true;
}

static PyObject *decode_dictionary_indexes(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer input, dictionary, output;
    int size_bytes;
    if (!PyArg_ParseTuple(arguments, "y*y*iw*", &input, &dictionary, &size_bytes, &output)) return NULL;
    bool is_valid;
    Py_BEGIN_ALLOW_THREADS
    is_valid = size_bytes == 4 ? gather_values(&input, &dictionary, 4, &output)
                               : size_bytes == 8 && gather_values(&input, &dictionary, 8, &output);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&input);
    PyBuffer_Release(&dictionary);
    PyBuffer_Release(&output);
    return is_valid ? Py_NewRef(Py_None)
                    : PyErr_Format(PyExc_ValueError, "a page has invalid dictionary indexes");
}

static bool copy_with_nulls(const Py_buffer *values, const Py_buffer *null_indexes, size_t size_bytes,
                            const Py_buffer *output) {
    size_t null_count = (size_t)null_indexes->len / sizeof(int32_t), count = (size_t)output->len / size_bytes;
    if ((size_t)values->len / size_bytes + null_count != count) return false;
    size_t start = 0;
    for (size_t position = 0; position <= null_count; position++) {
        uint32_t end = (uint32_t)count;
        if (position < null_count) memcpy(&end, (const char *)null_indexes->buf + 4 * position, 4);
        if (end < start || end + (null_count - position) > count) return false;
        memcpy((char *)output->buf + start * size_bytes,
               (const char *)values->buf + (start - position) * size_bytes, (end - start) * size_bytes);
        if (position < null_count) memset((char *)output->buf + end * size_bytes, 0xff, size_bytes);
        start = (size_t)end + 1;
    }
    return true;
}

static PyObject *insert_nans(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer values, null_indexes, output;
    int size_bytes;
    if (!PyArg_ParseTuple(arguments, "y*y*iw*", &values, &null_indexes, &size_bytes, &output)) return NULL;
    bool is_valid = size_bytes > 0 && copy_with_nulls(&values, &null_indexes, (size_t)size_bytes, &output);
    PyBuffer_Release(&values);
    PyBuffer_Release(&null_indexes);
    PyBuffer_Release(&output);
    return is_valid ? Py_NewRef(Py_None) : PyErr_Format(PyExc_ValueError, "a null index is out of range");
}

static PyMethodDef module_functions[] = {
    {"decode_levels", decode_levels, METH_VARARGS, NULL},
    {"decode_dictionary_indexes", decode_dictionary_indexes, METH_VARARGS, NULL},
    {"insert_nans", insert_nans, METH_VARARGS, NULL},
    {0},
};

static PyModuleDef module_definition = {
    PyModuleDef_HEAD_INIT,
    .m_name = "_parquet_runs",
    .m_size = -1,
    .m_methods = module_functions,
};

PyMODINIT_FUNC PyInit__parquet_runs(void) {
    return PyModule_Create(&module_definition);
}
