# Overlapping ranges stored up to three times the quota

**Found by.** The author of the payload store.

**How it showed.** A site that sent overlapping ranges filled the bucket with up to three times each file's size, and was charged for one.

**Cause.** The quota counted the sizes in the entries, and a worker's grant outlasted it.

**Fix.** The quota also counts repeated chunks, and is checked again at each accepted object. Refusing every overlap would not do, because replicas admit ranges concurrently.

**Test.** `test_repeated_chunks_count_towards_the_site_quota`.

**Cost.** After a restart, the first upload of a site that has used a sixteenth of its quota reads that site's manifests.
