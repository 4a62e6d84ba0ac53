# 682: A datetime with over nine fractional digits was in no range

**Found by** the independent test of the connectors. RFC 3339 has no such limit, but the parser does.

**Fix.** From cluster version 3, a range tests a conversion that first truncates the fraction. Changing the parser itself
would have made old deletes replay differently, and made saved indexes disagree with scans. The new conversion has an
index key of its own. A bound with such a fraction still gets an error that names it.

**Cost.** Datetime indexes are rebuilt once after the upgrade, and their filters scan meanwhile.

**Test.** `long_fraction_is_in_a_datetime_range_from_format_version_3`.
