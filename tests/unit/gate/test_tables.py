"""The checksummed SQLite tables of a signed log's derived state."""

import sqlite3
from contextlib import closing

from egressgate.errors import CorruptStateError
from egressgate.storage.tables import Table

PAGE_SIZE_BYTES = 512
VALUES = {f"release/2027-02-{day:02}": day for day in range(1, 9)}


def open_table(database: sqlite3.Connection) -> Table[int]:
    return Table(database, CorruptStateError, "leaf_indexes", int)


def test_flipped_bit_in_the_index_never_returns_the_value_of_another_key():
    with closing(sqlite3.connect(":memory:")) as database:
        database.execute(f"PRAGMA page_size = {PAGE_SIZE_BYTES}")
        open_table(database).write_values(0, VALUES.items())
        database.commit()
        (page_number,) = database.execute(
            "SELECT rootpage FROM sqlite_master WHERE type = 'index'"
        ).fetchone()
        image = database.serialize()

    error_count = 0
    for bit_index in range(8 * PAGE_SIZE_BYTES * (page_number - 1), 8 * PAGE_SIZE_BYTES * page_number):
        damaged_image = bytearray(image)
        damaged_image[bit_index // 8] ^= 1 << bit_index % 8
        with closing(sqlite3.connect(":memory:")) as database:
            database.deserialize(damaged_image)
            table = open_table(database)
            for key, expected in VALUES.items():
                try:
                    # The callers detect a missing row, because the ledger says which keys exist.
                    assert table.find_value(0, key) in (expected, None), f"bit_index={bit_index}"
                except CorruptStateError:
                    error_count += 1
    assert error_count > 0
