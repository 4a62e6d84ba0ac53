# 699: Commands needed system certificates for `http://`

**Found by** the independent test of the operator's tools. The container image has no CA certificates, and reqwest loads
them whenever it is given no list.

**Fix.** The commands, and the client of `demo` and `dev`, always pass a list: the cluster's authority, or none.

**Test.** `command_needs_no_system_certificates_for_plain_http`.
