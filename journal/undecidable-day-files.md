# What a directory without a manifest cannot show

Each pair has the same names, bytes and store replies, and needs different answers. A [manifest](manifests.md) records the missing fact for all but the last two.
The security page's "Limits" states the assumption that applies without it.

| One case | The other | What decides it |
| --- | --- | --- |
| `a.csv` has 100 rows | `a.csv` had 200 rows, and was cut after the 100th | The size and digest, if the day was sealed before the damage |
| An empty `_SUCCESS` completes a day without outcomes | It was copied before the day's files | The list. `releaser serve` waits for one, unless the site declares `completion = "success-file"` |
| A store has `a.csv` | It has `b.csv` too, and no reply shows that key | The list |
| Credentials cover one directory of Spark parts | They cover one partition of a Delta Lake table, whose parts have the same names | `--files-from` with the snapshot's files. Deletion vectors need an export |
| `raw.md5` lists the exporter's input `/raw/a.csv`, from which it made `a.csv` | It lists the export itself, which was damaged or lost a file on its way from `/raw` | The size and digest, or the name `SHA256SUMS` for the list |
| `unit=a/_b/` is fastparquet's partition for the unit `a/_b` | It is a hidden directory of unfinished files for the unit `a` | `--files-from`. Without it, the day is refused |
| `b.csv` was written 200 s before a manual release that left no record here, on a host whose clock is 250 s ahead | It was written 50 s after it, on a host with the right time | A manifest that lacks `b.csv`. If the day has none, or was sealed again, nothing does: the gate must not learn file names |
| `unit=a/b/part.0.parquet` is fastparquet's partition for the unit `a/b` | It is the file of worker `b` for the unit `a` | Nothing in the path. The producer percent-encodes the value, or keeps the column in the file, which takes precedence |

Reading fastparquet's footer to settle the last pair [split units on ordinary days](bugs/fastparquet_value_includes_directory_name.md). The values `a/_b` and `a/../b`
no longer hold back a day that is sealed with `--files-from` and has the column in its files.
