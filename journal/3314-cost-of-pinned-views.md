# 3314: The cost of pinned views

Not measured yet.
