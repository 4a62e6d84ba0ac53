# 3312: A page of an order over arrays repeated its reads until the timeout

## Problem

Found by an independent test of the router, with items of 100 KB and two values each.

## Cause

The reload of a page's payloads kept the order, so the items' other values took some of its entries. The missing ids looked like a concurrent write.

## Fix

The reload lists the ids without the order.

## Test

`ordered_page_of_large_items_with_several_values_is_returned`. Its first form passed on 0.4.0, because the page's items had their lowest values one each. The final form fails there.
