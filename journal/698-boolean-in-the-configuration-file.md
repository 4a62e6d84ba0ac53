# 698: `payloads-on-disk = true` stopped the node

**Found by** the independent test of the operator's tools. The file took only strings and integers, and checked each as
`--flag=value`, which a switch refuses.

**Fix.** A switch takes a boolean.

**Tests.** `flags_override_the_environment_which_overrides_the_file`, `mistake_in_the_file_is_named`.
