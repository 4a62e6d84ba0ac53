# 1232: A recreated tenant kept its first declaration

**Found by** the independent test of the core. 0.2.0 refuses the second declaration.

**Symptom.** An explicit tenant is declared small, deleted, and declared large. The response named the former shard. After any later move, the
repetition of the second declaration got 409, and that of the first got 200.

**Cause.** The second declaration only starts a move. The response had the layout from before that move, and only the move's reason held the new size.

**Fix.** At cluster version 3 the tenant's declaration takes the new size, and the response carries the move, whose target the HTTP route returns.
The response's `layout` stays the current one, because routers cache it.

**Open.** The independent test of this fix found that a tenant without an earlier declaration still gets 409 for the repetition after a later move.
No fix was tried: a declaration that appears after the first write would also change how restores and overrides read the tenant's layout.
The expected failure is `test_first_declaration_of_a_recreated_tenant_can_be_repeated_after_a_move`.

**Cost.** None.

**Test.** `declaration_of_a_deleted_tenant_replaces_its_size` fails without the fix. The tester's script and its control pass.
