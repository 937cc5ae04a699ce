# Every file is read once, listed or refused

**Problem.** Version 0.1.0 ignored names by prefix and suffix. A completed day with only `0.part`, `outcomes.txt` or
`_batch=1/` was released as an empty table, which cannot be repeated. A Delta table with 9 current rows counted 19.

| Question | Options | Choice |
| --- | --- | --- |
| What is ignored | Hadoop's rule, every `_` and `.` name; a closed list | A closed list. `_old.csv` may be an exclusion or an accident, so it is refused |
| Table formats | Read them through their libraries; refuse them by name | Refuse. Current files are not enough: deletion vectors and merge-on-read logs remove rows inside a file, so each library would be another reader that must keep the one-unit rule. A day is also rarely a whole table |
| Listing a local directory | pyarrow's `FileSelector`; `os.scandir` | `os.scandir`. In a trial with pyarrow 27, the selector omitted a broken link without an error, and followed a link to a parent directory round its cycle |
| Which files get their magic number read | Every unknown name; names without a suffix | Without a suffix. `a.parquet.bak` would otherwise be read beside `a.parquet` |
| Copies | Refuse equal content; read one of two equal files; treat equal content as a cause | A cause: `release` refuses, and `serve` reads both and alerts. One unit's rows can make two files equal, so content may neither hold a day back nor drop the other units' rows. Three 4 KiB samples come before a full hash, because fixed-width files often share a size. The threshold is 10 rows, not a size: empty Parquet parts with a wide schema are large and equal. A copy's name, `a.parquet` beside `a.csv` included, is refused on both paths. A first version only warned about conversions and equal content, which released doubled totals with exit code 0 |
| Partition columns | Below the named directory; in the whole path | The whole path, so that `data/*/*.parquet` and `data/` agree. A column in the file wins |
| A long dotted TOML key | A smaller file limit; a scan before parsing | The scan. `tomllib` keeps every prefix of a key, so 40 KB is enough to exhaust 1 GiB |

**Wrong first version.** It refused any directory whose name ended in `.tmp`, and any partition value that was not UTF-8.
A partition's name ends in a cell, so one row with the label `a.tmp` would have held the day back. Partition directories are
now exempt, and an undecodable value is null.
