# 3700: `quarantine keep` deleted every vector of the kept copy

## Problem

An independent test of moves rolled an added shard back into its first move, from before a re-embedding that dropped `v1`. A second tenant had
also moved there. After `quarantine keep --only-copies`, which deletes nothing according to the runbook, every item of the first tenant had no vector.

## Cause

A shard with only hidden rows counts as having no schema. The second tenant had no rows on it, so its adoption called `adopt_schema`, which removes
each generation that the offered schema lacks. That function assumed that hidden rows always have an intact source. The `Stage` step of any other tenant's move calls it too.

## Fix

From cluster version 5, `adopt_schema` itself checks whether a generation that it would remove has vectors. If so, it uses the rules of the
recovery after an override (`merge_schema`), which keep such a generation. No caller can omit the check.

| Option | Verdict |
|---|---|
| Check only in `quarantine keep` | Leaves the same loss to another tenant's move during the quarantine. |
| Refuse the `Stage` step | Covers moves only, and the adoption cannot be refused without leaving the tenant in quarantine. |
| **Keep the generation** | One rule for both callers. |

## Cost

If a generation is dropped while two tenants make the first moves to one added shard, the second attempt can now fail its comparison of schemas too, and is repeated.
This follows from the code and was not run.

## Tests

`kept_copy_has_its_vectors_whichever_tenant_gives_the_shard_its_schema` and `move_of_another_tenant_deletes_no_vector_of_a_quarantined_copy`, each with a named and an unnamed generation.
Both failed in a build with the fix disabled.
