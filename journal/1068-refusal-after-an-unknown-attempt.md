# 1068: A catalog change could be refused although it applied

**Found by** the independent test of the core, from the code.

**Cause.** `retry_until` remembered an attempt with an unknown outcome only for its timeout. It returned a later
attempt's refusal unchanged, although the earlier one may have applied, or may still.

**Fix.** Any error after such an attempt is `OUTCOME_UNKNOWN`, and quotes the last error.

**Cost.** An invalid change that meets a failure of the catalog's leader can get 504. Its retry gets the refusal.

**Test.** `refusal_is_reported_only_if_no_earlier_attempt_may_apply`.
