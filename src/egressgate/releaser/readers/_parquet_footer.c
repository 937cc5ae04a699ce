/* Reads the Thrift structures of Parquet's footers and page headers (see _parquet_footer.pyi). */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>

enum { MAX_DEPTH = 32 };

/* The types of Thrift's compact protocol that parquet.thrift uses. */
enum { STOP, BOOLEAN_TRUE, BOOLEAN_FALSE, BYTE, I16, I32, I64, DOUBLE, BINARY, LIST, STRUCT = 12 };

typedef struct {
    const uint8_t *start, *next, *end; /* After an error, `next` is `end`, which ends every loop. */
    PyObject *error_type;
} Parser;

static void record_error(Parser *parser, PyObject *error_type) {
    if (parser->error_type == NULL) parser->error_type = error_type;
    parser->next = parser->end;
}

static void skip_bytes(Parser *parser, uint64_t count) {
    if (count <= (uint64_t)(parser->end - parser->next)) {
        parser->next += count;
    } else {
        record_error(parser, PyExc_EOFError);
    }
}

static uint8_t read_byte(Parser *parser) {
    uint8_t byte = parser->next < parser->end ? *parser->next : STOP;
    skip_bytes(parser, 1);
    return byte;
}

static uint64_t read_varint(Parser *parser) {
    uint64_t value = 0;
    for (unsigned shift = 0, byte = 0x80; byte & 0x80 && shift < 64; shift += 7) {
        byte = read_byte(parser);
        value |= (uint64_t)(byte & 0x7F) << shift;
    }
    return value;
}

static uint64_t read_zigzag(Parser *parser) {
    uint64_t value = read_varint(parser);
    return (value >> 1) ^ -(value & 1);
}

/* Return the type of the field after the one with `id`, and update `id`. */
static int read_field_header(Parser *parser, uint64_t *id) {
    uint8_t header = read_byte(parser);
    if ((header & 15) != STOP) *id = header >> 4 ? *id + (header >> 4) : read_zigzag(parser);
    return header & 15;
}

/* Return the type of the items. A Boolean item takes a byte, whereas the value of a Boolean field is its type. */
static int read_list_header(Parser *parser, uint64_t *count) {
    uint8_t header = read_byte(parser), type = header & 15;
    *count = header >> 4 == 15 ? read_varint(parser) : (uint64_t)header >> 4;
    return type == BOOLEAN_TRUE || type == BOOLEAN_FALSE ? BYTE : type;
}

static void skip_value(Parser *parser, int type, int depth) {
    uint64_t count, id = 0;
    if (type >= I16 && type <= I64) {
        read_varint(parser);
    } else if (type >= BOOLEAN_TRUE && type <= BINARY) {
        skip_bytes(parser, type == BINARY ? read_varint(parser) : type == DOUBLE ? 8 : type == BYTE);
    } else if (type == LIST && depth > 0) {
        for (type = read_list_header(parser, &count); count > 0 && !parser->error_type; count--)
            skip_value(parser, type, depth - 1);
    } else if (type == STRUCT && depth > 0) {
        while ((type = read_field_header(parser, &id)) != STOP) skip_value(parser, type, depth - 1);
    } else {
        record_error(parser, PyExc_ValueError);
    }
}

static PyObject *build_value(Parser *parser, int type, int depth);

static PyObject *build_list(Parser *parser, int depth) {
    PyObject *items = PyList_New(0);
    uint64_t count;
    for (int type = read_list_header(parser, &count); items != NULL && count > 0 && !parser->error_type; count--) {
        PyObject *item = build_value(parser, type, depth);
        if (item == NULL || PyList_Append(items, item) < 0) Py_CLEAR(items);
        Py_XDECREF(item);
    }
    return items;
}

static PyObject *build_struct(Parser *parser, int depth) {
    PyObject *fields = PyDict_New();
    uint64_t id = 0;
    for (int type; fields != NULL && (type = read_field_header(parser, &id)) != STOP;) {
        PyObject *value = build_value(parser, type, depth);
        PyObject *key = value == NULL ? NULL : PyLong_FromUnsignedLongLong(id);
        if (key == NULL || PyDict_SetItem(fields, key, value) < 0) Py_CLEAR(fields);
        Py_XDECREF(key);
        Py_XDECREF(value);
    }
    return fields;
}

static PyObject *build_value(Parser *parser, int type, int depth) {
    if (type == BOOLEAN_TRUE || type == BOOLEAN_FALSE) return PyBool_FromLong(type == BOOLEAN_TRUE);
    if (type >= I16 && type <= I64) return PyLong_FromLongLong((long long)read_zigzag(parser));
    if (type == LIST && depth > 0) return build_list(parser, depth - 1);
    if (type == STRUCT && depth > 0) return build_struct(parser, depth - 1);
    Parser content = *parser;
    if (type == BINARY) read_varint(&content);
    skip_value(parser, type, MAX_DEPTH);
    return PyObject_CallFunction((PyObject *)&PySlice_Type, "nn", content.next - parser->start,
                                 parser->next - parser->start);
}

static PyObject *read_value(PyObject *Py_UNUSED(module), PyObject *arguments) {
    const uint8_t *data;
    Py_ssize_t size_bytes, offset;
    int type, depth;
    if (!PyArg_ParseTuple(arguments, "y#nii", &data, &size_bytes, &offset, &type, &depth)) return NULL;
    Parser parser = {data, data, data + size_bytes, NULL};
    skip_bytes(&parser, (uint64_t)offset);
    PyObject *value = build_value(&parser, type, depth < MAX_DEPTH ? depth : MAX_DEPTH);
    if (value == NULL) return NULL;
    if (parser.error_type == NULL) return Py_BuildValue("Nn", value, parser.next - data);
    Py_DECREF(value);
    PyErr_SetString(parser.error_type, "a Thrift structure is truncated or malformed");
    return NULL;
}

static PyObject *measure_longest_text(PyObject *Py_UNUSED(module), PyObject *page) {
    Py_buffer view;
    if (PyObject_GetBuffer(page, &view, PyBUF_SIMPLE) < 0) return NULL;
    uint64_t max_size_bytes = 0;
    for (uint64_t offset = 0; offset + 4 <= (uint64_t)view.len;) {
        const uint8_t *bytes = (const uint8_t *)view.buf + offset;
        uint32_t size_bytes = bytes[0] | (uint32_t)bytes[1] << 8 | (uint32_t)bytes[2] << 16 | (uint32_t)bytes[3] << 24;
        if (size_bytes > max_size_bytes) max_size_bytes = size_bytes;
        offset += 4 + (uint64_t)size_bytes;
    }
    PyBuffer_Release(&view);
    return PyLong_FromUnsignedLongLong(max_size_bytes);
}

static PyMethodDef METHODS[] = {{"read_value", read_value, METH_VARARGS, NULL},
                                {"measure_longest_text", measure_longest_text, METH_O, NULL},
                                {0}};
static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, .m_name = "_parquet_footer", .m_methods = METHODS};

PyMODINIT_FUNC PyInit__parquet_footer(void) { return PyModuleDef_Init(&MODULE); }
