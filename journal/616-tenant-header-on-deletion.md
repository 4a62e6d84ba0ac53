# 616: One tenant's client deleted the collection

Found by the independent test of routing.

## Symptom

LangChain's `force_recreate` with a tenant header deleted all tenants.

## Cause

The route ignored the header.

## Fix

It refuses the header. The routes that delete a tenant or items already require it to agree with the named tenant, and a drop refuses it.

## Tests

`request_for_one_tenant_cannot_delete_the_collection`
