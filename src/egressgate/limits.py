"""The size limits of payloads, and of the requests that carry them."""

# From log format 3 on, a larger payload of a release is a file beside the log.
MAX_INLINE_PAYLOAD_BYTES = 16 * 2**10
# Part of the log format. The digests of the largest release, 1,280 chunks, fit one entry.
CHUNK_SIZE_BYTES = 128 * 2**10
MAX_PLAN_PAYLOAD_BYTES = 160 * 2**20  # Of one run of all queries.
MAX_FILE_BYTES = 1088 * 2**20
MAX_FILE_CHUNK_COUNT = MAX_FILE_BYTES // CHUNK_SIZE_BYTES
# Of one request. Two concurrent requests take 8.4 s at 1 Mbit/s, within a proxy's timeout of 15 s.
MAX_RANGE_CHUNK_COUNT = 4
# Of one request for a model. Each costs the model log an authorisation, whatever its length.
MAX_PULL_RANGE_CHUNK_COUNT = 32
# The body of a request with chunks. It is nginx's default limit.
MAX_CHUNK_REQUEST_BYTES = 2**20
# Of one request from a gate to its shard, which the gate sizes by the path. Its body also has a roster chain.
MAX_DELIVERY_CHUNK_COUNT = 64
MAX_DELIVERY_REQUEST_BYTES = MAX_DELIVERY_CHUNK_COUNT * CHUNK_SIZE_BYTES + 2**19
# Of one request that copies a version's file inside the vendor. A small file gains little from such ranges.
MAX_VERSION_RANGE_CHUNK_COUNT = 32
MIN_LONG_UPLOAD_CHUNK_COUNT = 2 * MAX_VERSION_RANGE_CHUNK_COUNT
# Of the items in one page of a list, so that the whole reply stays below that limit too.
MAX_PAGE_BYTES = 512 * 2**10
# Of the int64 totals of the largest plan, and of one request that uploads them inside the site.
MAX_TOTALS_BYTES = 2**30
MAX_TOTALS_RANGE_CHUNK_COUNT = 32
# Of the totals of a release whose payloads stay in its Raft record, as in log formats 1 and 2.
MAX_INLINE_TOTALS_BYTES = 9 * 2**20
# Two definitions of the largest plan as float32, as during a change of `clip_norm`, and other tensors.
MAX_MODEL_BYTES = MAX_FILE_BYTES
# A merge adds a tensor that only sites' plans name up to this size of the model, so no site can exhaust it.
MAX_GROWN_MODEL_BYTES = 192 * 2**20
