# Quoting in files with tabs or vertical bars

**Problem.** pandas and Python's `csv` write tab-separated files with quoting and an unquoted header. Other writers never quote. These
three lines are one row from the first kind and three rows from the second:

```
a<TAB>"as agreed
b<TAB>none
c<TAB>a margin of 5"
```

The reader took such lines for rows. So under `releaser serve`, one cell of a pandas file could pose as any number of units.

**No reading is safe under both dialects.** Let F be a file with such a span of n lines. With quoting, F less unit `a` is a clean file
G without the whole span. Without quoting, F less `a` and then `c` is a clean file H that keeps the n - 2 inner rows. A reader that is
safe under both puts G and H within three clip norms of each other. A reader that is right on clean files puts them n - 2 units apart. The
argument holds for every header without a quote, and for every treatment of the span: reading it, dropping it or capping it. Refusing
only the files that have such a span lets one unit decide whether the day arrives.

| Default under `releaser serve` | Result |
| --- | --- |
| No quoting | One cell of a pandas file adds any number of units |
| RFC 4180, as in 0.1.0 | In a file without quoting, two quotes of one unit remove all rows between them |
| Rows if every enclosed line is complete | The first leak for such cells. A stray quote beside a row over 16 MiB also hid rows |
| Send the day without the file's rows | Safe, but it spends the window on a wrong total |
| Hold the day back until `field_quoting` is set | Chosen. Only the header decides, the alert names the key, and the day is caught up afterwards |

The cost is one line of configuration for a site with such files. `egressgate release` needs no declaration, because it may refuse on
rows: it follows RFC 4180 and refuses a span of complete rows. With `"none"`, the scan has no state beyond a line, so an oversized row hides
nothing. Vertical bars have no standard either, and follow the same rule. Commas and semicolons always follow RFC 4180.
