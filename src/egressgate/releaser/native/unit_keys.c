#include "unit_keys.h"

#include "text_functions.h"
#include "unit_text.h"

enum { FOLD_TABLE_SIZE = 0x10000, CLASSIFIED_ROW_COUNT = 64 };

/* After a call of Python, the GIL is kept for this many rows, because waiting for it can take milliseconds. */
enum { GIL_HOLD_ROW_COUNT = 1024 };

/* A longer key is replaced with a digest, so that no label can fill the kernel's memory or cause further passes. */
enum { MAX_KEY_SIZE_BYTES = 4096 };

typedef struct {
    Rows labels;
    int is_exact, has_typed_nulls; /* Only delimited text has no typed nulls. */
    int unit_type;                 /* A UnitType. */
    int is_binary;                 /* The column's type is bytes. */
    const uint16_t *fold_table; /* NULL, or each code point's folded form of the same UTF-8 size, or 0. */
    PyObject *normalize_text;
    PyThreadState *thread_state; /* NULL while this thread holds the GIL. */
    size_t row, last_call_row, call_count;
    KeyTable call_results; /* From a label to the Span, in `result_texts`, that `normalize_text` gave. */
    Arena result_texts;
    bool is_ascii, has_upper_case, has_backslash; /* Of the CLASSIFIED_ROW_COUNT rows around the current one. */
    bool has_failed;
    ByteVector blob, normalized, spelling, key, parsed; /* Capacity for the current row. */
    TextColumn keys;                                    /* Empty for as long as each key equals its label. */
    uint8_t *statuses;
    UnalignedInt64 *key_hashes, *spelling_hashes;
    Py_ssize_t fault_counts[UNIT_USABLE];
} UnitReader;

static Span trim_padding(Span text) {
    while (text.size_bytes > 0 && is_space(*text.start)) text.start++, text.size_bytes--;
    while (text.size_bytes > 0 && is_space(text.start[text.size_bytes - 1])) text.size_bytes--;
    return text;
}

static bool is_equal(Span first, Span second) {
    return first.size_bytes == second.size_bytes &&
           (first.start == second.start || memcmp(first.start, second.start, first.size_bytes) == 0);
}

static char *reserve_output(UnitReader *reader, ByteVector *vector, Span text) {
    char *output = reserve_bytes(vector, text.size_bytes + MAX_UNIT_GROWTH_BYTES);
    reader->has_failed |= output == NULL;
    return output;
}

/* Return false if a character of `span`, which is UTF-8, has no folded form in `fold_table`. */
static bool fold_characters(Span span, const uint16_t *fold_table, uint8_t *output) {
    const uint8_t *text = (const uint8_t *)span.start;
    for (size_t index = 0; index < span.size_bytes;) {
        uint8_t lead = text[index];
        if (lead < 0x80) {
            output[index++] = (uint8_t)convert_to_lower_case((char)lead);
            continue;
        }
        if (fold_table == NULL || lead >= 0xf0) return false;
        size_t length = lead < 0xe0 ? 2 : 3;
        uint32_t code = lead & (length == 2 ? 0x1f : 0x0f);
        for (size_t position = 1; position < length; position++)
            code = code << 6 | (text[index + position] & 0x3f);
        if ((code = fold_table[code]) == 0) return false;
        for (size_t position = length - 1; position > 0; position--, code >>= 6)
            output[index + position] = 0x80 | (code & 0x3f);
        output[index] = (uint8_t)((length == 2 ? 0xc0 : 0xe0) | code);
        index += length;
    }
    return true;
}

static Span call_normalize_text(UnitReader *reader, Span label) {
    uint64_t hash = hash_key(label.start, label.size_bytes);
    Span *normalized = key_table_find_or_insert(&reader->call_results, hash, label.start, label.size_bytes);
    if ((reader->has_failed |= normalized == NULL)) return label;
    if (normalized->start != NULL) return *normalized;
    if (reader->thread_state != NULL) PyEval_RestoreThread(reader->thread_state);
    reader->thread_state = NULL, reader->last_call_row = reader->row, reader->call_count++;
    Py_ssize_t size_bytes = (Py_ssize_t)label.size_bytes;
    PyObject *result = PyObject_CallFunction(reader->normalize_text, "s#", label.start, size_bytes);
    const char *text = result == NULL ? NULL : PyUnicode_AsUTF8AndSize(result, &size_bytes);
    char *output = text == NULL ? NULL : allocate_array(&reader->result_texts, (size_t)size_bytes + 1, 1);
    if (output != NULL) *normalized = (Span){memcpy(output, text, (size_t)size_bytes), (size_t)size_bytes};
    reader->has_failed |= output == NULL;
    Py_XDECREF(result);
    return output == NULL ? label : *normalized;
}

/* Return what `normalize_text` does for a UTF-8 `label`, without calling it where possible. */
static Span normalize_label(UnitReader *reader, Span label, bool is_ascii) {
    Span text = trim_padding(label);
    if (!reader->is_exact && may_be_nested_json(text)) return call_normalize_text(reader, text);
    if (is_ascii && !reader->has_upper_case) return text;
    char *output = reserve_output(reader, &reader->normalized, text);
    if (output == NULL) return text;
    if (is_ascii) {
        for (size_t index = 0; index < text.size_bytes; index++)
            output[index] = convert_to_lower_case(text.start[index]);
    } else if (!fold_characters(text, reader->fold_table, (uint8_t *)output)) {
        return call_normalize_text(reader, label);
    }
    return (Span){output, text.size_bytes};
}

/* Under UNIT_TYPE_UUID no notation has 16 bytes, so only a label that may be another text is in doubt. */
static bool is_uuid(const UnitReader *reader, Span label, bool is_binary) {
    if (label.size_bytes != UUID_SIZE_BYTES) return false;
    return is_binary_uuid(label) || (reader->unit_type == UNIT_TYPE_UUID && (is_binary || may_be_binary_uuid(label)));
}

static UnitFault read_uuid(UnitReader *reader, Span bytes, Span *spelling, Span *key) {
    char *output = reserve_output(reader, &reader->key, bytes);
    if (output != NULL) *spelling = *key = format_uuid(bytes, output);
    return UNIT_USABLE;
}

/* Set `spelling` and `key`. Bytes that are not UTF-8 stay as they are, unless they are a UUID. */
static UnitFault read_text(UnitReader *reader, Span label, Span *spelling, Span *key) {
    *spelling = *key = label;
    if (is_uuid(reader, label, false)) return read_uuid(reader, label, spelling, key);
    uint8_t all_bits = 0;
    for (size_t index = 0; !reader->is_ascii && all_bits < 0x80 && index < label.size_bytes; index++)
        all_bits |= (uint8_t)label.start[index];
    bool is_ascii = all_bits < 0x80;
    if (!is_ascii && !is_utf8(label)) {
        if (is_equal(label, (Span)SPAN(VARYING_TEXT_LABEL))) return UNIT_VARYING_TEXT;
        return is_equal(label, (Span)SPAN(OVERSIZED_LABEL)) ? UNIT_OVERSIZED : UNIT_USABLE;
    }
    if (!is_ascii && label.size_bytes > MAX_UNIT_SIZE_BYTES) return UNIT_OVERSIZED;
    /* The first field of a delimited row loses these marks, so the same unit must lose them everywhere. */
    const char *end = label.start + label.size_bytes;
    if (!is_ascii) *spelling = label = make_span(skip_byte_order_marks(label.start, end), end);
    Span normalized = *key = normalize_label(reader, label, is_ascii);
    /* DuckDB's CSV keeps the quotes of a JSON string. They may also be part of a text, so only the key loses them. */
    if (normalized.size_bytes >= 2 && *normalized.start == '"' && normalized.start[normalized.size_bytes - 1] == '"') {
        *key = trim_padding((Span){normalized.start + 1, normalized.size_bytes - 2});
        end = key->start + key->size_bytes;
        if (key->size_bytes > 0 && (*key->start | end[-1]) & 0x80) /* Padding may be outside ASCII. */
            *key = call_normalize_text(reader, make_span(skip_byte_order_marks(key->start, end), end));
        else if (!reader->is_exact && may_be_nested_json(*key))
            *key = call_normalize_text(reader, *key);
        char *output = reserve_output(reader, &reader->key, *key);
        if (output != NULL) canonicalize_text(key, true, output);
        return find_marker(label, normalized);
    }
    if (is_ascii && !may_be_special(normalized)) return UNIT_USABLE;
    if (!reader->is_exact && may_be_rounded_integer(normalized, !reader->has_typed_nulls)) return UNIT_ROUNDED;
    char *output = reserve_output(reader, &reader->key, normalized);
    if (output == NULL || !canonicalize_text(key, true, output)) return UNIT_ROUNDED;
    if (!is_equal(label, *key) && (output = reserve_output(reader, &reader->spelling, label)) != NULL)
        canonicalize_text(spelling, false, output);
    if (is_ascii && is_digit(*normalized.start)) return UNIT_USABLE;
    UnitFault fault = find_marker(label, normalized);
    return reader->is_exact && reader->has_typed_nulls && fault <= UNIT_SUMMARY ? UNIT_USABLE : fault;
}

/* The escapes of bytes that are UTF-8 may also be a text of their own, so they share only its key. */
static UnitFault read_unit(UnitReader *reader, Span label, Span *spelling, Span *key) {
    if (reader->is_binary && is_uuid(reader, label, true)) return read_uuid(reader, label, spelling, key);
    Span trimmed = trim_padding(label);
    Span text = is_bytes_literal(trimmed) ? trimmed : label, bytes = text;
    if (is_bytes_literal(text) || (reader->has_backslash && memchr(label.start, '\\', label.size_bytes) != NULL)) {
        /* Only text has escapes. In other bytes, the same sequence is data. */
        if (!is_utf8(label) || is_uuid(reader, label, false)) return read_text(reader, label, spelling, key);
        char *output = reserve_output(reader, &reader->blob, label);
        if (output != NULL) bytes = decode_blob_text(text, output);
        reader->is_ascii = false, reader->has_upper_case = true;
    }
    if (bytes.start != text.start && is_uuid(reader, bytes, true)) return read_uuid(reader, bytes, spelling, key);
    UnitFault fault = read_text(reader, bytes, spelling, key);
    if (text.size_bytes != label.size_bytes || (bytes.start != text.start && is_utf8(bytes))) *spelling = label;
    return fault;
}

/* A value of a declared type has one spelling, so it is never ambiguous. */
static UnitFault parse_declared_type(UnitReader *reader, Span *spelling, Span *key) {
    char *output = reserve_output(reader, &reader->parsed, *key);
    if (output == NULL) return UNIT_WRONG_TYPE;
    bool is_valid = reader->unit_type == UNIT_TYPE_INTEGER ? parse_integer(key, output) : parse_uuid(key, output);
    *spelling = *key;
    return is_valid ? UNIT_USABLE : UNIT_WRONG_TYPE;
}

static void append_key(UnitReader *reader, Span label, Span key) {
    TextColumn *keys = &reader->keys;
    if (keys->offsets.size_bytes == 0) {
        if (is_equal(key, label)) return;
        append_offset(keys);
        for (size_t row = 0; row < reader->row; row++) {
            Span earlier_label = get_cell(&reader->labels, row);
            append_bytes(&keys->cells, earlier_label.start, earlier_label.size_bytes);
            append_offset(keys);
        }
    }
    append_bytes(&keys->cells, key.start, key.size_bytes);
    append_offset(keys);
    reader->has_failed |= keys->offsets.has_failed;
}

static void read_row(UnitReader *reader, size_t row) {
    Span label = get_cell(&reader->labels, row), spelling = label, key = label;
    RowStatus status = get_status(&reader->labels, row);
    UnitFault fault = status == ROW_USED ? read_unit(reader, label, &spelling, &key) : UNIT_USABLE;
    if (reader->unit_type != UNIT_TYPE_STRING && status == ROW_USED && fault == UNIT_USABLE)
        fault = parse_declared_type(reader, &spelling, &key);
    if (fault != UNIT_USABLE) {
        reader->fault_counts[fault]++;
        status = ROW_NULL_VALUE, spelling = key = label;
    }
    if (reader->is_exact) key = spelling;
    uint64_t digest[2];
    if (key.size_bytes > MAX_KEY_SIZE_BYTES) {
        digest[0] = hash_key(key.start, key.size_bytes), digest[1] = hash_key(key.start, key.size_bytes - 1);
        *(uint8_t *)digest = 0xff; /* It is not UTF-8, so no unit_pattern matches it by chance. */
        key = (Span){(const char *)digest, sizeof digest};
    }
    append_key(reader, label, key);
    reader->statuses[row] = (uint8_t)status;
    reader->key_hashes[row] = reader->spelling_hashes[row] = (int64_t)hash_key(key.start, key.size_bytes);
    if (!is_equal(spelling, key))
        reader->spelling_hashes[row] = (int64_t)hash_key(spelling.start, spelling.size_bytes);
}

/* One loop over the bytes of many rows is vectorised, and a loop over those of one label is not. */
static void classify_rows(UnitReader *reader, size_t start_row) {
    const Rows *labels = &reader->labels;
    size_t end_row = start_row + CLASSIFIED_ROW_COUNT;
    size_t end = get_offset(labels, end_row < labels->end_row ? end_row : labels->end_row);
    uint8_t all_bits = 0, has_upper_case = 0, has_backslash = 0;
    for (size_t index = get_offset(labels, start_row); index < end; index++) {
        all_bits |= (uint8_t)labels->elements[index];
        has_upper_case |= is_upper_case(labels->elements[index]);
        has_backslash |= labels->elements[index] == '\\';
    }
    reader->has_backslash = has_backslash;
    reader->is_ascii = all_bits < 0x80, reader->has_upper_case = has_upper_case;
}

__attribute__((flatten)) static void read_rows(UnitReader *reader) {
    reader->thread_state = PyEval_SaveThread();
    for (size_t row = 0; row < reader->labels.end_row && !reader->has_failed; row++) {
        if (row % CLASSIFIED_ROW_COUNT == 0) classify_rows(reader, row);
        read_row(reader, reader->row = row);
        if (reader->thread_state == NULL && row > reader->last_call_row + GIL_HOLD_ROW_COUNT)
            reader->thread_state = PyEval_SaveThread();
    }
    if (reader->thread_state != NULL) PyEval_RestoreThread(reader->thread_state);
}

static PyObject *export_keys(const TextColumn *keys) {
    if (keys->offsets.size_bytes == 0) Py_RETURN_NONE;
    return Py_BuildValue("NN", copy_bytes(keys->offsets), copy_bytes(keys->cells));
}

static PyObject *build_units(UnitReader *reader) {
    Py_ssize_t row_count = (Py_ssize_t)reader->labels.end_row, *counts = reader->fault_counts;
    PyObject *statuses = NULL, *key_hashes = NULL, *spelling_hashes = NULL, *result = NULL;
    if ((statuses = PyBytes_FromStringAndSize(NULL, row_count)) != NULL &&
        (key_hashes = PyBytes_FromStringAndSize(NULL, 8 * row_count)) != NULL &&
        (spelling_hashes = PyBytes_FromStringAndSize(NULL, 8 * row_count)) != NULL) {
        reader->statuses = (uint8_t *)PyBytes_AS_STRING(statuses);
        reader->key_hashes = (UnalignedInt64 *)PyBytes_AS_STRING(key_hashes);
        reader->spelling_hashes = (UnalignedInt64 *)PyBytes_AS_STRING(spelling_hashes);
        reader->has_failed = !key_table_initialize(&reader->call_results, sizeof(Span));
        read_rows(reader);
        if (!reader->has_failed) {
            result = Py_BuildValue("NOOO(nnnnnnn)n", export_keys(&reader->keys), statuses, key_hashes,
                                   spelling_hashes, counts[0], counts[1], counts[2], counts[3], counts[4],
                                   counts[5], counts[6], (Py_ssize_t)reader->call_count);
        } else if (!PyErr_Occurred()) {
            PyErr_NoMemory();
        }
    }
    Py_XDECREF(statuses);
    Py_XDECREF(key_hashes);
    Py_XDECREF(spelling_hashes);
    return result;
}

PyObject *read_units(PyObject *Py_UNUSED(module), PyObject *arguments) {
    UnitReader reader = {0};
    PyObject *labels, *result = NULL;
    const char *table;
    Py_ssize_t table_size_bytes;
    if (!PyArg_ParseTuple(arguments, "Oppy#O|ip", &labels, &reader.is_exact, &reader.has_typed_nulls, &table,
                          &table_size_bytes, &reader.normalize_text, &reader.unit_type, &reader.is_binary)) {
        return NULL;
    }
    reader.fold_table = table_size_bytes ? (const uint16_t *)table : NULL;
    Views views = {0};
    if (parse_rows(&views, labels, "B", 0, &reader.labels) &&
        require(is_valid_rows(&reader.labels), "an offset or a row status is out of range") &&
        require(table_size_bytes == 0 || table_size_bytes == FOLD_TABLE_SIZE * sizeof(uint16_t),
                "fold_table has the wrong length")) {
        result = build_units(&reader);
    }
    release_views(&views);
    key_table_free(&reader.call_results);
    arena_free(&reader.result_texts);
    free_text_column(&reader.keys);
    free(reader.blob.data);
    free(reader.normalized.data);
    free(reader.spelling.data);
    free(reader.key.data);
    return result;
}
