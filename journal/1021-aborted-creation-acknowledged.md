# 1021: An aborted creation was answered with another request's collection

**Found by** the independent test of the core; a regression from [881](881-deletion-during-a-stalled-creation.md).

**Symptom.** One client created a collection while another deleted it and created it with another metric. Both got 200.

**Cause.** The deletion aborted the first creation, whose request then waited for any active collection of that name.

**Fix.** A creation waits for the UUID that it placed or found. After an abort it is repeated, and meets the other collection.
The client then gets 504, since an aborted attempt looks like one that was activated and deleted, and its retry gets 409.

**Test.** `aborted_creation_is_not_answered_with_another_requests_collection`.
