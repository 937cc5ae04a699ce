#include "page_codecs.h"

#include <unistd.h>

enum { WINDOW_SIZE_BYTES = 4096, MAX_TAG_SIZE_BYTES = 5 };

/* Parquet's hybrid of run-length encoding and bit packing. */
typedef struct {
    const uint8_t *next, *end;
    size_t bit_width; /* At most 32. */
} RunReader;

typedef struct {
    const uint8_t *bits;
    size_t count, stride_bits; /* A repeated value has a stride of 0. */
} Run;

static inline uint64_t load_integer(const uint8_t *bytes, size_t size_bytes) {
    uint64_t value = 0;
    memcpy(&value, bytes, size_bytes);
    return PY_LITTLE_ENDIAN ? value : __builtin_bswap64(value);
}

/* Return a run with a count of 0 at the end of the data, or if it is malformed. The last run may be cut short. */
static Run read_run(RunReader *reader) {
    uint64_t header = 0;
    for (size_t shift = 0;; shift += 7) {
        if (reader->next == reader->end || shift > 28) return (Run){0};
        header |= (uint64_t)(*reader->next & 127) << shift;
        if (*reader->next++ < 128) break;
    }
    size_t width = reader->bit_width, available_bytes = (size_t)(reader->end - reader->next);
    Run run = {reader->next, header & 1 ? 8 * (header >> 1) : header >> 1, header & 1 ? width : 0};
    size_t size_bytes = header & 1 ? (header >> 1) * width : (width + 7) / 8;
    if (size_bytes > available_bytes) {
        size_bytes = available_bytes;
        run.count = header & 1 ? 8 * size_bytes / width : 0;
    }
    if (!(header & 1) && run.count && width % 8 && run.bits[size_bytes - 1] >> width % 8) return (Run){0};
    reader->next += size_bytes;
    return run;
}

/* With `is_padded`, at least 8 bytes of data follow the run. */
static inline size_t get_run_value(RunReader reader, Run run, size_t index, bool is_padded) {
    const uint8_t *bytes = run.bits + index * run.stride_bits / 8;
    size_t size_bytes = is_padded || reader.end - bytes >= 8 ? 8 : (size_t)(reader.end - bytes);
    return load_integer(bytes, size_bytes) >> index * run.stride_bits % 8 & ((UINT64_C(1) << reader.bit_width) - 1);
}

static bool append_level(PyObject *levels, size_t index, size_t level) {
    PyObject *item = Py_BuildValue("nn", (Py_ssize_t)index, (Py_ssize_t)level);
    bool is_appended = item != NULL && PyList_Append(levels, item) == 0;
    Py_XDECREF(item);
    return is_appended;
}

static bool collect_levels(RunReader reader, size_t count, size_t max_level, Py_ssize_t max_count, PyObject *levels) {
    for (size_t start = 0; start < count;) {
        Run run = read_run(&reader);
        if (run.count == 0) return false;
        for (size_t index = 0; index < run.count && start + index < count; index++) {
            size_t level = get_run_value(reader, run, index, false);
            if (level == max_level && run.stride_bits == 0) break;
            if (level == max_level) continue;
            if (level > max_level || PyList_GET_SIZE(levels) >= max_count || !append_level(levels, start + index, level))
                return false;
        }
        start += run.count;
    }
    return true;
}

PyObject *find_lower_levels(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer data;
    Py_ssize_t count, max_count;
    unsigned char max_level;
    if (!PyArg_ParseTuple(arguments, "y*nbn", &data, &count, &max_level, &max_count)) return NULL;
    RunReader reader = {data.buf, (const uint8_t *)data.buf + data.len, 0};
    while (max_level >> reader.bit_width) reader.bit_width++;
    PyObject *levels = PyList_New(0);
    if (levels != NULL && !collect_levels(reader, (size_t)count, max_level, max_count, levels))
        Py_SETREF(levels, PyErr_Occurred() ? NULL : Py_NewRef(Py_None));
    PyBuffer_Release(&data);
    return levels;
}

static inline bool decode_run(RunReader reader, Run run, size_t start, size_t end, const char *dictionary,
                              size_t entry_count, size_t item_size_bytes, char *restrict output, bool is_padded) {
    for (size_t index = start; index < end; index++) {
        size_t entry = get_run_value(reader, run, index, is_padded);
        if (entry >= entry_count) return false;
        memcpy(output + (index - start) * item_size_bytes, dictionary + entry * item_size_bytes, item_size_bytes);
    }
    return true;
}

static inline bool decode_runs(RunReader reader, size_t start, const Py_buffer *dictionary, size_t item_size_bytes,
                               const Py_buffer *output) {
    size_t entry_count = (size_t)dictionary->len / item_size_bytes, count = (size_t)output->len / item_size_bytes;
    for (char *next = output->buf; count > 0;) {
        Run run = read_run(&reader);
        if (run.count == 0) return false;
        if (start >= run.count) {
            start -= run.count;
            continue;
        }
        size_t end = run.count - start < count ? run.count : start + count;
        if (!(reader.end - reader.next >= 8
                  ? decode_run(reader, run, start, end, dictionary->buf, entry_count, item_size_bytes, next, true)
                  : decode_run(reader, run, start, end, dictionary->buf, entry_count, item_size_bytes, next, false)))
            return false;
        next += (end - start) * item_size_bytes;
        count -= end - start;
        start = 0;
    }
    return true;
}

__attribute__((flatten)) static bool decode_page(const Py_buffer *data, size_t start, const Py_buffer *dictionary,
                                                 int item_size_bytes, const Py_buffer *output) {
    const uint8_t *bytes = data->buf;
    if (data->len == 0 || bytes[0] > 32) return false;
    RunReader reader = {bytes + 1, bytes + data->len, bytes[0]};
    return item_size_bytes == 2   ? decode_runs(reader, start, dictionary, 2, output)
           : item_size_bytes == 4 ? decode_runs(reader, start, dictionary, 4, output)
                                  : item_size_bytes == 8 && decode_runs(reader, start, dictionary, 8, output);
}

PyObject *decode_dictionary_indexes(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer data, dictionary, output;
    Py_ssize_t start;
    int item_size_bytes;
    bool is_valid;
    if (!PyArg_ParseTuple(arguments, "y*ny*iw*", &data, &start, &dictionary, &item_size_bytes, &output)) return NULL;
    Py_BEGIN_ALLOW_THREADS
    is_valid = decode_page(&data, (size_t)start, &dictionary, item_size_bytes, &output);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&data);
    PyBuffer_Release(&dictionary);
    PyBuffer_Release(&output);
    return PyBool_FromLong(is_valid);
}

/* Reads the headers of a compressed stream, and skips what is between them. */
typedef struct {
    int descriptor;
    uint64_t offset, window_start, window_end;
    uint8_t window[WINDOW_SIZE_BYTES];
} TagReader;

/* Every file has a trailer, so a tag is followed by enough bytes. */
static bool peek_tag(TagReader *reader, uint64_t *tag) {
    if (reader->offset + MAX_TAG_SIZE_BYTES > reader->window_end) {
        /* After a long literal, the next tag is likely to start another one. */
        size_t size_bytes = reader->offset > reader->window_end + WINDOW_SIZE_BYTES ? 64 : WINDOW_SIZE_BYTES;
        ssize_t read_size_bytes = pread(reader->descriptor, reader->window, size_bytes, (off_t)reader->offset);
        if (read_size_bytes < MAX_TAG_SIZE_BYTES) return false;
        reader->window_start = reader->offset;
        reader->window_end = reader->offset + (uint64_t)read_size_bytes;
    }
    const uint8_t *bytes = reader->window + (reader->offset - reader->window_start);
    *tag = bytes[0] | load_integer(bytes + 1, 4) << 8;
    return true;
}

/* Return false if an element crosses the end of the block, or copies from before its start. */
static bool skip_snappy_block(TagReader *reader, uint64_t size_bytes) {
    uint64_t output_size_bytes = 0, tag;
    while (output_size_bytes < size_bytes && peek_tag(reader, &tag)) {
        uint64_t kind = tag & 3, length = (tag >> 2 & 63) + 1;
        uint64_t operand_size_bytes = kind == 3 ? 4 : kind ? kind : length > 60 ? length - 60 : 0;
        uint64_t operand = tag >> 8 & ((UINT64_C(1) << 8 * operand_size_bytes) - 1);
        if (kind == 0 && operand_size_bytes) length = operand + 1;
        if (kind == 1) {
            length = (tag >> 2 & 7) + 4;
            operand |= (tag & 0xe0) << 3;
        }
        if (kind != 0 && operand > output_size_bytes) return false;
        reader->offset += 1 + operand_size_bytes + (kind == 0 ? length : 0);
        output_size_bytes += length;
    }
    return output_size_bytes == size_bytes;
}

/* Set `*start` to -1 for a compressed block, which may copy from the previous one. */
static bool skip_lz4_block(TagReader *reader, uint64_t size_bytes, int64_t *start) {
    uint64_t tag;
    if (!peek_tag(reader, &tag)) return false;
    uint64_t stored_size_bytes = tag & INT32_MAX, is_uncompressed = tag >> 31 & 1;
    reader->offset += LZ4_HEADER_SIZE_BYTES + stored_size_bytes;
    if (!is_uncompressed) *start = -1;
    return is_uncompressed ? stored_size_bytes == size_bytes : stored_size_bytes > 0;
}

static bool index_blocks(TagReader *reader, uint64_t size_bytes, bool is_snappy, int64_t *starts) {
    for (; size_bytes > 0; starts++) {
        uint64_t block_size_bytes = size_bytes < COMPRESSED_BLOCK_SIZE_BYTES ? size_bytes : COMPRESSED_BLOCK_SIZE_BYTES;
        *starts = (int64_t)reader->offset;
        if (!(is_snappy ? skip_snappy_block(reader, block_size_bytes) : skip_lz4_block(reader, block_size_bytes, starts)))
            return false;
        size_bytes -= block_size_bytes;
    }
    return true;
}

PyObject *index_compressed_blocks(PyObject *Py_UNUSED(module), PyObject *arguments) {
    int descriptor, is_snappy;
    long long start, end, size_bytes;
    if (!PyArg_ParseTuple(arguments, "iLLLp", &descriptor, &start, &end, &size_bytes, &is_snappy)) return NULL;
    /* Neither codec has a ratio above 256, so a damaged size allocates little. */
    if (start < 0 || end < start || size_bytes <= 0 || size_bytes / 256 > end - start) Py_RETURN_NONE;
    PyObject *starts = PyBytes_FromStringAndSize(NULL, 8 * ((size_bytes - 1) / COMPRESSED_BLOCK_SIZE_BYTES + 1));
    if (starts == NULL) return NULL;
    TagReader reader = {.descriptor = descriptor, .offset = (uint64_t)start};
    bool is_valid;
    Py_BEGIN_ALLOW_THREADS
    is_valid = index_blocks(&reader, (uint64_t)size_bytes, is_snappy, (int64_t *)PyBytes_AS_STRING(starts));
    Py_END_ALLOW_THREADS
    if (!is_valid || reader.offset != (uint64_t)end) Py_SETREF(starts, Py_NewRef(Py_None));
    return starts;
}
