"""The checksummed SQLite tables of a signed log's derived state."""

import sqlite3
from contextlib import closing

import pytest

from egressgate.errors import CorruptStateError
from egressgate.ledger.entries import format_loss_key
from egressgate.ledger.site_ledger import SiteLedger
from egressgate.signedlog.leaf_index import LeafIndex
from egressgate.signedlog.store import LogStore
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


def test_log_store_refuses_an_index_that_hides_a_payload_loss():
    def load_store(database: sqlite3.Connection) -> LogStore[SiteLedger]:
        store = LogStore(SiteLedger, lambda _: b"", lambda: None, CorruptStateError)
        store.load_state(database)
        return store

    key = format_loss_key(0, 6)
    with closing(sqlite3.connect(":memory:")) as database:
        open_table(database).write_values(0, [(key, 15)])
        database.commit()
        image = bytearray(database.serialize())
        assert load_store(database).find_index(0, key) == 15

    image[image.rindex(key.encode())] ^= 1  # The index page follows the table page.
    with closing(sqlite3.connect(":memory:")) as database:
        database.deserialize(image)
        assert open_table(database).find_value(0, key) is None
        with pytest.raises(CorruptStateError, match="table leaf_indexes is damaged"):
            load_store(database)


def test_log_store_detects_a_row_that_is_hidden_after_the_start():
    keys = [format_loss_key(0, 6), "release/2027-02-01/tasks", "command/0"]
    with closing(sqlite3.connect(":memory:")) as database:
        open_table(database).write_values(0, [(key, 15) for key in keys])
        database.commit()
        store = LogStore(SiteLedger, lambda _: b"", lambda: None, CorruptStateError)
        store.load_state(database)
        image = bytearray(database.serialize())
        for key in keys:
            image[image.rindex(key.encode()) + len(key) - 1] ^= 1
        database.deserialize(image)
        for key in keys:
            with pytest.raises(CorruptStateError, match="lacks the logged key"):
                store.find_index(0, key)
        assert store.list_key_suffixes(0, "release/2027-02-01/") == ["tasks"]


def test_leaf_index_separates_prefixes_and_generations():
    with closing(sqlite3.connect(":memory:")) as database:
        index = LeafIndex(database, CorruptStateError)
        index.add_indexes(0, {"a/y": 1, "a/x": 2, "b/x": 3})
        index.add_indexes(1, {"a/x": 4})
        assert [index.find_index(0, key) for key in ("a/y", "b/x", "b/y", "b/z")] == [1, 3, None, None]
        assert [index.list_key_suffixes(each, "a/") for each in (0, 1, 2)] == [["x", "y"], ["x"], []]
        index.delete_generation(0)
        for each in (index, LeafIndex(database, CorruptStateError)):
            assert [each.find_index(generation, "a/x") for generation in (0, 1)] == [None, 4]
