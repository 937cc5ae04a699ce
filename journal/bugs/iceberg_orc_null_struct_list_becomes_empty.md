# A null list of structs in an ORC file was imported as an empty list

**Found by.** An independent tester (a model).

**How it showed.** An Iceberg table of ORC files gave an empty list or map for a null one, which as a unit is a valid label.

**Cause.** Only Parquet files used the projection that keeps nulls. Other formats went through pyiceberg's own reader.

**Fix.** Both formats share the projection and the deletes. A data or delete file in Avro, which pyiceberg cannot read, is refused by name, and no longer called damaged.

**Test.** `test_iceberg_null_list_or_map_of_structs_stays_null` and `test_iceberg_avro_delete_file_is_refused_by_name`.

**Cost.** None.

**Review.** An independent tester (a model) agrees: `test_iceberg_null_list_or_map_of_structs_stays_null` keeps its Parquet case unchanged, and only gains one for ORC.
