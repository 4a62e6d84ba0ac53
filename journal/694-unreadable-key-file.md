# 694: A key file with a read error kept revoked keys

**Found by** the review of the journal. Only three kinds of error revoked the keys, so that a lack of file descriptors
would not lock out every client (journal 137).

**Fix.** The kind of error no longer decides. After any failed read, the keys stay only if `stat`, which needs no
descriptor, shows the inode and change time of the loaded file. An unchanged file has revoked nothing.

**Cost.** A file that changes while the node has no descriptor revokes every key until it can be read.

**Test.** `test_key_file_with_a_read_error_revokes_its_keys`.
