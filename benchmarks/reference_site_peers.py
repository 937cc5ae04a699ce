"""The programs that `reference_site` compares with. Usage: PEER OUTCOME_FILE PLAN_FILE; prints JSON.

OUTCOME_FILE may be a glob, also under s3:// with the AWS variables set. Each imports only its own library.

Polars and DuckDB read only the plan's columns, and compute the same clipped sums, with one aggregation per
distinct filter and without noise, validation or a gate. PipelineDP has no L2 clipping for counts and sums, so
it bounds contributions in its own way, and its answers are not comparable.
"""

import json
import sys
import tomllib
from collections import defaultdict
from pathlib import Path
from typing import Any

Query = dict[str, Any]
Values = dict[str, list[float]]


def decode_table(path: str, _: dict[str, Any]) -> int:
    """Decode the whole file with pyarrow's one-call reader."""
    if path.endswith(".parquet"):
        from pyarrow.parquet import read_table
    elif path.endswith(".arrow"):
        from pyarrow.feather import read_table
    elif path.endswith(".jsonl"):
        from pyarrow.json import read_json as read_table
    else:
        from pyarrow.csv import read_csv as read_table
    return read_table(path).num_rows


def decode_stream(path: str, _: dict[str, Any]) -> int:
    """Decode Parquet in small batches, one thread per row group: the fastest way that was found."""
    from concurrent.futures import ThreadPoolExecutor

    import pyarrow as pa
    import pyarrow.parquet as pq

    def decode_row_group(index: int) -> int:
        file = pq.ParquetFile(path, pre_buffer=False, buffer_size=2**16)
        return sum(
            batch.num_rows for batch in file.iter_batches(4096, [index], use_threads=pa.cpu_count() > 1)
        )

    with ThreadPoolExecutor(pa.cpu_count()) as executor:
        return sum(executor.map(decode_row_group, range(pq.read_metadata(path).num_row_groups)))


def group_by_filter(plan: dict[str, Any]) -> list[list[Query]]:
    groups = defaultdict(list)
    for query in plan["query"]:
        groups[json.dumps(query["where"])].append(query)
    return list(groups.values())


def list_column_types(plan: dict[str, Any]) -> dict[str, int | None]:
    """Return the plan's columns: None for text, 0 for a number, and the dimension for a vector."""
    columns: dict[str, int | None] = {plan["privacy_unit"]: None}
    for query in plan["query"]:
        columns |= dict.fromkeys(query["where"])
        columns[query["column"]] = None if query["kind"] == "histogram" else query.get("dimension", 0)
    return columns


def compute_with_polars(path: str, plan: dict[str, Any]) -> Values:
    import polars as pl

    def list_terms(query: Query) -> list[pl.Expr]:
        column = pl.col(query["column"])
        if query["kind"] == "histogram":
            return [column == label for label in query["categories"]]
        return (
            [column.arr.get(index) for index in range(query["dimension"])]
            if "dimension" in query
            else [column]
        )

    columns, values = list_column_types(plan), {}
    if path.endswith(".parquet"):
        table = pl.scan_parquet(path).select(list(columns)).collect()
    else:
        types = {None: pl.String, 0: pl.Float64}
        schema = {name: types.get(size, pl.List(pl.Float64)) for name, size in columns.items()}
        arrays = [pl.col(name).list.to_array(size) for name, size in columns.items() if size]
        table = pl.scan_ndjson(path, schema=schema).with_columns(arrays).collect()
    for queries in group_by_filter(plan):
        rows = table.filter(pl.col(column).is_in(labels) for column, labels in queries[0]["where"].items())
        terms = {
            f"{q['name']}/{i}": term.cast(pl.Float64) for q in queries for i, term in enumerate(list_terms(q))
        }
        sums = rows.select(plan["privacy_unit"], **terms).group_by(plan["privacy_unit"]).sum()
        for query in queries:
            vectors = sums.select(f"^{query['name']}/.*$")
            norms = vectors.select(pl.sum_horizontal(pl.all() * pl.all()).sqrt()).to_series()
            scales = query["clip_norm"] / norms.clip(lower_bound=query["clip_norm"])
            values[query["name"]] = [column.dot(scales) for column in vectors]
    return values


def compute_with_duckdb(path: str, plan: dict[str, Any]) -> Values:
    import os

    import duckdb

    def list_terms(query: Query) -> list[str]:
        column = query["column"]
        if query["kind"] == "histogram":
            return [f"({column} = '{label}')::DOUBLE" for label in query["categories"]]
        return (
            [f'"{column}"[{index + 1}]' for index in range(query["dimension"])]
            if "dimension" in query
            else [column]
        )

    connection = duckdb.connect(config={"threads": len(os.sched_getaffinity(0))})
    connection.execute("SET enable_progress_bar = false")
    connection.execute("SET autoinstall_known_extensions = false")
    if path.startswith("s3://"):
        (extension,) = Path(duckdb.__file__).parents[1].glob("duckdb_extension_httpfs/**/*.duckdb_extension")
        connection.execute(f"LOAD '{extension}'")  # DuckDB verifies its makers' signature.
        connection.execute("SET ca_cert_file = ?", [os.environ.get("SSL_CERT_FILE", "")])
        scheme, _, host = os.environ["AWS_ENDPOINT_URL"].partition("://")
        connection.execute(
            "CREATE SECRET (TYPE s3, KEY_ID ?, SECRET ?, ENDPOINT ?, USE_SSL ?, URL_STYLE 'path')",
            [os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"], host, scheme == "https"],
        )
    columns, values, source = list_column_types(plan), {}, "read_parquet(?)"
    if not path.endswith(".parquet"):
        types = {name: {None: "TEXT", 0: "DOUBLE"}.get(size, "DOUBLE[]") for name, size in columns.items()}
        source = f"read_ndjson(?, columns = {types})"
    names = ", ".join(f'"{name}"' for name in columns)
    connection.execute(f"CREATE TABLE outcomes AS SELECT {names} FROM {source}", [path])
    for queries in group_by_filter(plan):
        sums, scales, totals = [], [], []
        for number, query in enumerate(queries):
            terms = {f"s{number}_{index}": term for index, term in enumerate(list_terms(query))}
            sums += [f"sum({term})::DOUBLE AS {name}" for name, term in terms.items()]
            norm = f"sqrt({' + '.join(f'{name} * {name}' for name in terms)})"
            scales.append(f"{query['clip_norm']} / greatest({norm}, {query['clip_norm']}) AS scale{number}")
            totals.append(f"[{', '.join(f'sum({name} * scale{number})' for name in terms)}]")
        where = queries[0]["where"]
        condition = " AND ".join(f"{column} IN ?" for column in where)
        units = f"SELECT {', '.join(sums)} FROM outcomes WHERE {condition} GROUP BY {plan['privacy_unit']}"
        statement = f"SELECT {', '.join(totals)} FROM (SELECT *, {', '.join(scales)} FROM ({units}))"
        row = connection.execute(statement, list(where.values())).fetchone()
        values |= {query["name"]: total for query, total in zip(queries, row, strict=True)}
    return values


def compute_with_pipelinedp(path: str, plan: dict[str, Any]) -> int:
    """Run every query on the local backend, and return the number of noised partitions."""
    import pipeline_dp as dp
    import pyarrow.compute as pc
    import pyarrow.parquet as pq

    table, partition_count = pq.read_table(path), 0
    extractors = {"privacy_id_extractor": lambda row: row[0], "value_extractor": lambda row: row[1]}
    for queries in group_by_filter(plan):
        matching = table
        for column, labels in queries[0]["where"].items():
            matching = matching.filter(pc.field(column).isin(labels))
        units = matching[plan["privacy_unit"]].to_pylist()
        for query in queries:
            bound, is_histogram = query["clip_norm"], query["kind"] == "histogram"
            cells = matching[query["column"]].to_numpy()
            parameters = {
                "histogram": {"metrics": [dp.Metrics.COUNT]},
                "sum": {
                    "metrics": [dp.Metrics.SUM],
                    "min_sum_per_partition": -bound,
                    "max_sum_per_partition": bound,
                },
                "vector_sum": {
                    "metrics": [dp.Metrics.VECTOR_SUM],
                    "vector_size": query.get("dimension"),
                    "vector_max_norm": bound,
                    "vector_norm_kind": dp.aggregate_params.NormKind.L2,
                },
            }[query["kind"]]
            accountant = dp.NaiveBudgetAccountant(total_epsilon=1, total_delta=1e-6)
            result = dp.DPEngine(accountant, dp.LocalBackend()).aggregate(
                list(zip(units, cells, strict=True)),
                dp.AggregateParams(
                    noise_kind=dp.NoiseKind.GAUSSIAN,
                    max_partitions_contributed=4 if is_histogram else 1,
                    max_contributions_per_partition=2,
                    **parameters,
                ),
                dp.DataExtractors(
                    partition_extractor=(lambda row: row[1]) if is_histogram else (lambda _: 0), **extractors
                ),
                public_partitions=query.get("categories"),
            )
            accountant.compute_budgets()
            partition_count += len(list(result))
    return partition_count


if __name__ == "__main__":
    peer, outcome_path, plan_path = sys.argv[1:]
    run_peer = {
        "pyarrow-table": decode_table,
        "pyarrow-stream": decode_stream,
        "polars": compute_with_polars,
        "duckdb": compute_with_duckdb,
        "pipelinedp": compute_with_pipelinedp,
    }[peer]
    print(json.dumps(run_peer(outcome_path, tomllib.loads(Path(plan_path).read_text()))))
