#include "time_text.h"

enum { DATE_SIZE_BYTES = 10, TIME_SIZE_BYTES = 8, TIMESTAMP_SIZE_BYTES = 19, MINUTES_PER_DAY = 1440 };

/* In `pattern`, 0 stands for any digit. */
static bool starts_with_pattern(const char *text, const char *end, const char *pattern) {
    for (; *pattern != '\0'; text++, pattern++) {
        if (text >= end || (*pattern == '0' ? !is_digit(*text) : convert_to_lower_case(*text) != *pattern))
            return false;
    }
    return true;
}

static bool matches_pattern(const char *text, const char *end, const char *pattern) {
    return (size_t)(end - text) == strlen(pattern) && starts_with_pattern(text, end, pattern);
}

static int read_digit_pair(const char *text) {
    return (text[0] - '0') * 10 + text[1] - '0';
}

static void write_digit_pair(char *output, int value) {
    output[0] = (char)('0' + value / 10), output[1] = (char)('0' + value % 10);
}

/* Return the end of any fraction at `text`. `trimmed_end` receives its end without trailing zeros. */
static const char *skip_fraction(const char *text, const char *end, const char **trimmed_end) {
    *trimmed_end = text;
    if (!starts_with_pattern(text, end, ".0")) return text;
    for (text++; text < end && is_digit(*text); text++) {
        if (*text != '0') *trimmed_end = text + 1;
    }
    return text;
}

/* Return false unless the text, which is not empty, is an offset from UTC of less than a day. */
static bool read_utc_offset(const char *text, const char *end, int *offset_minutes) {
    text += *text == ' ';
    *offset_minutes = 0;
    if (matches_pattern(text, end, "z") || matches_pattern(text, end, "utc")) return true;
    if (text == end || (*text != '+' && *text != '-')) return false;
    bool has_minutes = matches_pattern(text + 1, end, "0000") || matches_pattern(text + 1, end, "00:00");
    if (!has_minutes && !matches_pattern(text + 1, end, "00")) return false;
    int hours = read_digit_pair(text + 1), minutes = has_minutes ? read_digit_pair(end - 2) : 0;
    *offset_minutes = (*text == '-' ? -1 : 1) * (hours * 60 + minutes);
    return hours < 24 && minutes < 60;
}

static int count_month_days(int year, int month) {
    if (month == 2) return 28 + (year % 4 == 0 && (year % 100 != 0 || year % 400 == 0));
    return 30 + (month + month / 8) % 2;
}

/* Return false if `timestamp` is not in the calendar, or its year in UTC is not from 1 to 9999. */
static bool convert_to_utc(char *timestamp, int offset_minutes) {
    int year = read_digit_pair(timestamp) * 100 + read_digit_pair(timestamp + 2);
    int month = read_digit_pair(timestamp + 5), day = read_digit_pair(timestamp + 8);
    int hour = read_digit_pair(timestamp + 11), minute = read_digit_pair(timestamp + 14);
    if (month < 1 || month > 12 || day < 1 || day > count_month_days(year, month) || hour > 23 || minute > 59)
        return false;
    int minutes = MINUTES_PER_DAY + hour * 60 + minute - offset_minutes; /* From the previous midnight. */
    day += minutes / MINUTES_PER_DAY - 1;
    if (day == 0) {
        if (--month == 0) month = 12, year--;
        day = count_month_days(year, month);
    } else if (day > count_month_days(year, month)) {
        if (++month == 13) month = 1, year++;
        day = 1;
    }
    if (year < 1 || year > 9999) return false;
    int pairs[] = {year % 100, month, day, minutes / 60 % 24, minutes % 60};
    write_digit_pair(timestamp, year / 100);
    for (size_t index = 0; index < sizeof pairs / sizeof *pairs; index++)
        write_digit_pair(timestamp + 2 + 3 * index, pairs[index]);
    return true;
}

Span canonicalize_time(Span text, char *output) {
    const char *start = text.start, *end = start + text.size_bytes, *trimmed_end;
    if (starts_with_pattern(start, end, "00:00:00"))
        return skip_fraction(start + TIME_SIZE_BYTES, end, &trimmed_end) == end ? make_span(start, trimmed_end) : text;
    if (!starts_with_pattern(start, end, "0000-00-00 00:00:00") &&
        !starts_with_pattern(start, end, "0000-00-00t00:00:00")) {
        return text;
    }
    const char *zone = skip_fraction(start + TIMESTAMP_SIZE_BYTES, end, &trimmed_end);
    size_t size_bytes = (size_t)(trimmed_end - start);
    memcpy(output, start, size_bytes);
    output[DATE_SIZE_BYTES] = ' ';
    if (zone != end) {
        int offset_minutes;
        if (!read_utc_offset(zone, end, &offset_minutes) || !convert_to_utc(output, offset_minutes)) return text;
    }
    /* pandas omits the time if every timestamp of a file is at midnight. */
    Span time = make_span(output + DATE_SIZE_BYTES, output + size_bytes);
    return (Span){output, equals_ignoring_case(time, (Span)SPAN(" 00:00:00")) ? DATE_SIZE_BYTES : size_bytes};
}
