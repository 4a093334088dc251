# A very large `bucket_store_mib` stored no buckets

An independent test of the operator's tools set it to 9999999999999 to mean "no limit". The size in bytes overflowed to a negative number, so the host stored
nothing, and a fresh backup could not be restored. A host now refuses a `bucket_store_mib` or `bucket_cache_mib` of 2^43 or more when it starts.
`TestSizesThatOverflowAreRefused` in `checker` shows it.
