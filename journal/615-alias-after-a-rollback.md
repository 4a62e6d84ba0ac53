# 615: The alias was listed again after a rollback

Found by the independent test of the connectors.

## Symptom

LlamaIndex replaced its dropped generation with the empty name, and stored vectors of the new model in the old one.

## Cause

The alias was listed whenever one generation was left.

## Fix

A description says whether a generation was ever dropped, and the alias is then not listed. A shard on an older node leaves that field unset.

## Tests

`unnamed_alias_is_not_listed_again_after_a_rollback`
