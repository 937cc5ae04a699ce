#include "split_lists.h"

enum { BRACKET = 1, PADDING = 2, SEPARATOR = 4, WHITE_SPACE = BRACKET | PADDING | SEPARATOR };

static const uint8_t CHARACTER_CLASSES[256] = {
    ['['] = BRACKET,      [']'] = BRACKET,      ['{'] = BRACKET,      ['}'] = BRACKET,    ['('] = BRACKET,
    [')'] = BRACKET,      ['"'] = PADDING,      [';'] = SEPARATOR,    ['\f'] = SEPARATOR, [' '] = WHITE_SPACE,
    ['\t'] = WHITE_SPACE, ['\r'] = WHITE_SPACE, ['\n'] = WHITE_SPACE,
};

typedef struct {
    const char *start;
    const char *end;
} Text;

static bool has_class(char character, int character_class) {
    return CHARACTER_CLASSES[(uint8_t)character] & character_class;
}

static Text trim_text(Text text, int character_class) {
    while (text.start < text.end && has_class(*text.start, character_class)) text.start++;
    while (text.start < text.end && has_class(text.end[-1], character_class)) text.end--;
    return text;
}

static Text get_cell(const Rows *texts, size_t row) {
    Text cell = {texts->elements + get_offset(texts, row), texts->elements + get_offset(texts, row + 1)};
    return trim_text(cell, BRACKET);
}

static size_t count_commas(Text text) {
    size_t count = 0;
    while (text.start < text.end) {
        /* An 8-bit counter lets the compiler count a whole vector register at a time. */
        size_t length = text.end - text.start < 192 ? (size_t)(text.end - text.start) : 192;
        uint8_t partial_count = 0;
        for (size_t index = 0; index < length; index++) partial_count += text.start[index] == ',';
        count += partial_count;
        text.start += length;
    }
    return count;
}

/* Remove the first element and the separator after it from `cell`. Set `cell->start` to NULL after the last.
 */
static Text pop_element(Text *cell, bool has_comma) {
    Text element = *cell;
    const char *next = cell->start;
    if (has_comma) {
        next = memchr(next, ',', (size_t)(cell->end - next));
        if (next != NULL) element.end = next++;
    } else {
        while (next < cell->end && !has_class(*next, SEPARATOR)) next++;
        element.end = next;
        while (next < cell->end && has_class(*next, SEPARATOR)) next++;
        if (element.end == cell->end) next = NULL;
    }
    cell->start = next;
    return trim_text(element, PADDING);
}

MULTIVERSIONED static size_t count_elements(const Rows *texts) {
    size_t count = 0;
    for (size_t row = 0; row < texts->end_row; row++) {
        if (get_status(texts, row) != ROW_USED) continue;
        Text cell = get_cell(texts, row);
        size_t comma_count = count_commas(cell);
        if (comma_count > 0) count += comma_count + 1;
        for (; comma_count == 0 && cell.start != NULL; count++) pop_element(&cell, false);
    }
    return count;
}

/* Return false if the input changed after `count_elements`, as a mapped file can. */
static bool copy_elements(const Rows *texts, size_t element_count, size_t size_bytes, Py_buffer outputs[3]) {
    UnalignedInt64 *row_offsets = outputs[0].buf, *element_offsets = outputs[1].buf;
    size_t index = 0, offset = 0;
    row_offsets[0] = element_offsets[0] = 0;
    for (size_t row = 0; row < texts->end_row; row_offsets[++row] = (int64_t)index) {
        if (get_status(texts, row) != ROW_USED) continue;
        Text cell = get_cell(texts, row);
        bool has_comma = memchr(cell.start, ',', (size_t)(cell.end - cell.start)) != NULL;
        while (cell.start != NULL) {
            Text element = pop_element(&cell, has_comma);
            size_t length = (size_t)(element.end - element.start);
            if (index == element_count || length > size_bytes - offset) return false;
            memcpy((char *)outputs[2].buf + offset, element.start, length);
            offset += length;
            element_offsets[++index] = (int64_t)offset;
        }
    }
    return index == element_count;
}

static PyObject *build_lists(const Rows *texts, PyObject *allocate_buffer) {
    size_t element_count;
    Py_BEGIN_ALLOW_THREADS
    element_count = count_elements(texts);
    Py_END_ALLOW_THREADS
    size_t sizes_bytes[3] = {
        (texts->end_row + 1) * sizeof(int64_t),
        (element_count + 1) * sizeof(int64_t),
        get_offset(texts, texts->end_row) - get_offset(texts, 0),
    };
    Py_buffer outputs[3] = {0};
    bool is_valid = true;
    for (size_t index = 0; is_valid && index < 3; index++) {
        PyObject *buffer = PyObject_CallFunction(allocate_buffer, "n", (Py_ssize_t)sizes_bytes[index]);
        is_valid = buffer != NULL && PyObject_GetBuffer(buffer, &outputs[index], PyBUF_WRITABLE) == 0 &&
                   require((size_t)outputs[index].len == sizes_bytes[index], "a buffer has the wrong length");
        Py_XDECREF(buffer);
    }
    Py_BEGIN_ALLOW_THREADS
    is_valid = is_valid && copy_elements(texts, element_count, sizes_bytes[2], outputs);
    Py_END_ALLOW_THREADS
    PyObject *result = require(is_valid, "the text changed while it was read")
                           ? PyTuple_Pack(3, outputs[0].obj, outputs[1].obj, outputs[2].obj)
                           : NULL;
    for (size_t index = 0; index < 3; index++) PyBuffer_Release(&outputs[index]);
    return result;
}

PyObject *split_lists(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Views views = {0};
    Rows texts;
    PyObject *object, *allocate_buffer, *result = NULL;
    if (PyArg_ParseTuple(arguments, "OO", &object, &allocate_buffer) &&
        parse_rows(&views, object, "B", 0, &texts) &&
        require(is_valid_rows(&texts), "an offset or a row status is out of range")) {
        result = build_lists(&texts, allocate_buffer);
    }
    release_views(&views);
    return result;
}
