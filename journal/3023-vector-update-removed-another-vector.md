# 3023: `update_vectors` of one named vector deleted another

An independent comparison with Qdrant added the name `image` with `PUT C/vectors/image`, filled it, and updated one point's `text` vector. The point lost `image`, and
every query of `image` got 409.

**Cause.** An added name is an inactive generation, and a replacement dropped the omitted inactive vectors, because they might describe the old content. Qdrant keeps them.

**Fix.** Neither reading is safe: keeping leaves a stale embedding during a migration, and removing loses an image. From cluster version 5, the update is refused unless it
carries that vector or allows the removal. The permission is a header, because Qdrant's clients can send headers over REST and gRPC, but no extra field.

An exception for a generation that is being retired would spare the guide's step 7 that header. But the state does not record whether a generation was ever active. Each rule by
position, such as "the first generation, while a later one is active", removes an image after some history of drops.

**Cost.** A writer that updates vectors and sends only one of two generations needs the header.

**Test.** `update_of_one_vector_removes_another_only_on_request`. `replacing_a_vector_leaves_no_generation_stale` now sends the header in its one removing update.
