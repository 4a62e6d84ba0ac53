# 1173: A full node refused to retrieve or delete 100,000 ids

**Found by** the independent test of memory limits. Under an `RLIMIT_DATA` of 512 MiB, an idle full node answered 429.
The fixes of journals 950 and 954 caused it.

**Cause.** An id in JSON counted as a whole point, 640 bytes, and a string id of a delete counted twice. A retrieve added 512
for the returned item. The requests reserved 118 and 143 MB of the 105 that remained, while a numeric id allocates under 200 bytes.

**Fix.** An id counts 256 bytes, plus the copies of its text. The first attempt omitted those, and a delete of ids with 36
characters then allocated more than it reserved.

**Cost.** A retrieve of 100,000 numeric ids still reserves 80 MB, mostly for the items that it may return. Long ids count more than
before. A node that lacks that memory asks for smaller requests.

**Test.** `full_node_retrieves_and_deletes_the_maximum_number_of_ids`, and the shapes `string ids` and `long ids` of
`no_request_allocates_more_than_it_reserves`.
