def list_column_chunks(footer: bytes, /) -> list[tuple[int, int, int, int]]:
    """Return the row group index, column index, offset and size of each chunk in a Parquet footer.

    No number is negative. A damaged footer gives the chunks before the damage, or arbitrary ones.
    """
