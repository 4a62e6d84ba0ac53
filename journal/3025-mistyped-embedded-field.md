# 3025: A mistyped name in `embedded_fields` attached an outdated vector

An independent test of the API sent `{"title": "Passwords", "Text": null}` after an edit of `text`. The old text's vector was attached, and the generation activated.

**Cause.** `null` matched an absent field, and a mistyped name is absent from every payload. Two earlier rules covered only all-null values and names that resemble paths.

**Fix.** From cluster version 5, an absent field matches only if `optional_fields` names it. Otherwise the version alone decides, which is always safe. Comparing names without
case would have passed the report's case, and missed `txet`.

**Cost.** A job whose items lack an embedded field must list it as optional, or those items are skipped while they are edited, as without `embedded_fields`.

**Tests.** `mistyped_embedded_field_attaches_no_vector_to_an_edited_item`, `absent_field_matches_only_if_it_is_optional`.
