# 953: Calls of the Backup service bypassed the memory budget

**Found by** the independent test of memory, with 64 concurrent `FinishRestore` calls of 17 MB.

**Cause.** Admission waits for the end of a body, so the whole service was outside it for the sake of its three request
streams. Only the `Data` service had an estimate for its elements.

**Fix.** Admission looks up each method in the protobuf descriptors. A request stream is charged at each message's header, and
any other call as a whole, with its elements. That covers `Admin` too, whose `CreateCollection` decoded millions of generations.

The estimate also missed map entries, nested `not` filters and a second message in a unary call, which tonic decodes before it
refuses it. tonic allocates the length in a header at once, so a truncated message is now refused first.

**Test.** The gRPC shapes of `no_request_allocates_more_than_it_reserves`.
