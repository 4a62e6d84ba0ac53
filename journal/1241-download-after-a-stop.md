# 1241: A stopped replica's download still created files

**Found by** the independent test of the core, as a lead: one deletion of a replica during a transfer failed with "Directory not empty".

**Cause.** A replica's stop waits for its blocking work, but the fetcher submitted its file operations directly to the executor. A cancelled
download could therefore create files while the directory was being deleted, or while the next instance used it.

**Fix.** A replica's fetcher, its download tasks and each of their file operations hold a token of the replica's task tracker.

**Cost.** A stop or restart during a download waits for the file operations that have already been submitted.

**Test.** `replica_that_is_stopped_during_a_download_changes_no_file_afterwards` fails without the fix. The failed deletion itself was not
reproduced with real processes.
