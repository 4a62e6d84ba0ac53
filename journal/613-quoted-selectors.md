# 613: A quoted payload selector was ignored

Found by the independent test of the connectors.

## Symptom

`exclude` with a quoted key returned the field.

## Cause

Selectors were compared as raw prefixes.

## Fix

They are parsed field by field, with quotes, and a malformed one is refused. The proposed use of the filter parser would have refused quotes, which leaves no way to name a field with a dot.

## Tests

`payload_selector_follows_quotes_and_dots`
