# 3030: A complete purge left a deleted vector on disk, as a graph's center

An independent test of the index loaded 400 copies of one vector and 6,000 others around it, and deleted the copies. After a complete purge, all 64 components were in a snapshot, bit for bit.

**Cause.** The center of a graph's codes is a componentwise median, so each component is that of one row. A purge kept the center if it was still central, to keep the graph.

**Fix.** A new center is rounded to a power of two between a quarter and half of the rows' deviation, which adds at most 2% to their spread by calculation. A purge keeps a center only if it lies on a grid at most
four times as fine as the live rows would get. That also catches the center of identical rows, whose deviation of 0 gives no grid, and needs no flag in the file.

Rounding only the saved copy would keep every graph, but after a load the codes would be relative to another center than the queries. Its effect on recall was not measured.

**Cost.** A graph of an earlier release whose vectors share a large offset is rebuilt once, by a migration, in the first purge after its tenant has lost a row.

**Test.** `purge_removes_a_deleted_row_from_the_center_of_a_graph_and_then_keeps_the_graph`.
