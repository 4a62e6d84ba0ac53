# 3209: Three kinds of keyed retry did not get the first answer

**Found by** independent tests of histories and of writes, and by a review.

| Retry | Cause | Fix, from cluster version 5 |
|---|---|---|
| An activation of a split tenant, or for all tenants, changed between 200 and 409. | The router checked the coverage first, and neither recorded that refusal nor looked for a result. | `GENERATION_INCOMPLETE` is a final refusal, and the checks of a change for all tenants use `refuse_unless_applied`. |
| A 400 became 409 after a move. | `RecordRefusal` recorded a fixed error, and after a move the router no longer repeats its checks. | It carries the error, with up to 1 KiB of its message. |
| A creation that got 409 applied after the name was free. | The catalog recorded only successes. | The Admin service records each final refusal of a keyed change. Recovery commands are exempt, since they must work without the catalog. |

**Cost.** A refused keyed change takes a commit, and one of the catalog's 20,000 records.

**Tests.** `retry_of_an_activation_gets_its_first_result_after_the_coverage_has_changed`, `retry_of_a_refused_write_gets_the_same_error_after_a_move`,
`refused_keyed_creation_stays_refused_after_the_name_is_free`. They were not run without the fix. The three scripts fail on 0.4.0, and pass now.
