/* Finds the column chunks in a Parquet footer (see _parquet_footer.pyi). */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>

enum { MAX_DEPTH = 32 };

/* The types of Thrift's compact protocol that parquet.thrift uses. */
enum { STOP, BOOLEAN_TRUE, BOOLEAN_FALSE, BYTE, I16, I32, I64, DOUBLE, BINARY, LIST, STRUCT = 12 };

/* The structures from the root to a chunk's metadata, and the ID of the field that leads to the next one. */
enum { FILE_METADATA, ROW_GROUP, COLUMN_CHUNK, COLUMN_METADATA, OTHER_LEVEL };
static const uint64_t CHILD_FIELD_IDS[COLUMN_METADATA] = {4, 1, 3};
enum { COMPRESSED_SIZE_ID = 7, DATA_OFFSET_ID = 9, DICTIONARY_OFFSET_ID = 11 };

typedef struct {
    const uint8_t *next, *end; /* After an error, `next` is `end`, which ends every loop. */
    Py_ssize_t indexes[OTHER_LEVEL + 1]; /* Of the current element in the list of each level. */
    PyObject *chunks;
} Parser;

static uint8_t read_byte(Parser *parser) { return parser->next < parser->end ? *parser->next++ : STOP; }

static void skip_bytes(Parser *parser, uint64_t count) {
    parser->next = count < (uint64_t)(parser->end - parser->next) ? parser->next + count : parser->end;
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

static void read_struct(Parser *parser, int level, int depth);

/* Return the value if it is an integer. `level` is that of a structure, or of the structures in a list. */
static uint64_t read_value(Parser *parser, int type, int level, int depth) {
    if (type >= I16 && type <= I64) return read_zigzag(parser);
    if (type >= BOOLEAN_TRUE && type <= BINARY) {
        skip_bytes(parser, type == BINARY ? read_varint(parser) : type == DOUBLE ? 8 : 1);
    } else if (type == LIST && depth < MAX_DEPTH) {
        uint8_t header = read_byte(parser);
        uint64_t count = header >> 4 == 15 ? read_varint(parser) : (uint64_t)header >> 4;
        for (uint64_t index = 0; index < count && parser->next < parser->end; index++) {
            parser->indexes[level] = (Py_ssize_t)index;
            read_value(parser, header & 15, level, depth + 1);
        }
    } else if (type == STRUCT && depth < MAX_DEPTH) {
        read_struct(parser, level, depth + 1);
    } else {
        parser->next = parser->end;
    }
    return 0;
}

static void append_chunk(Parser *parser, const unsigned long long *fields) {
    unsigned long long start = fields[DICTIONARY_OFFSET_ID];
    if (start == 0 || start > fields[DATA_OFFSET_ID]) start = fields[DATA_OFFSET_ID];
    PyObject *chunk = Py_BuildValue("nnKK", parser->indexes[ROW_GROUP], parser->indexes[COLUMN_CHUNK], start,
                                    fields[COMPRESSED_SIZE_ID]);
    if (chunk == NULL || PyList_Append(parser->chunks, chunk) < 0) parser->next = parser->end;
    Py_XDECREF(chunk);
}

static void read_struct(Parser *parser, int level, int depth) {
    unsigned long long fields[DICTIONARY_OFFSET_ID + 1] = {0};
    uint64_t id = 0;
    for (uint8_t header; ((header = read_byte(parser)) & 15) != STOP;) {
        id = header >> 4 ? id + (header >> 4) : read_zigzag(parser);
        if ((header & 15) <= BOOLEAN_FALSE) continue; /* The value of a Boolean field is its type. */
        int child_level = level < COLUMN_METADATA && id == CHILD_FIELD_IDS[level] ? level + 1 : OTHER_LEVEL;
        uint64_t value = read_value(parser, header & 15, child_level, depth);
        if (id <= DICTIONARY_OFFSET_ID) fields[id] = value;
    }
    if (level == COLUMN_METADATA) append_chunk(parser, fields);
}

static PyObject *list_column_chunks(PyObject *Py_UNUSED(module), PyObject *footer) {
    const uint8_t *start = (const uint8_t *)PyBytes_AsString(footer);
    if (start == NULL) return NULL;
    Parser parser = {.next = start, .end = start + PyBytes_GET_SIZE(footer), .chunks = PyList_New(0)};
    if (parser.chunks != NULL) read_struct(&parser, FILE_METADATA, 0);
    if (PyErr_Occurred()) Py_CLEAR(parser.chunks);
    return parser.chunks;
}

static PyMethodDef METHODS[] = {{"list_column_chunks", list_column_chunks, METH_O, NULL}, {0}};
static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, .m_name = "_parquet_footer", .m_methods = METHODS};

PyMODINIT_FUNC PyInit__parquet_footer(void) { return PyModuleDef_Init(&MODULE); }
