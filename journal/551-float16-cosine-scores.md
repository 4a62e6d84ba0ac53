# 551: Ordinary and exact queries ranked float16 vectors by different measures

**Found by** the independent test of search. With float16, cosine and vectors that share large components,
ordinary queries had a recall of 0.75 against exact ones, and scores reached 1.00025.

**Cause.** A vector is normalized and then rounded, so its norm is off by up to 2.5e-4. The score was the
plain inner product, which includes that error. The index selects by squared distance, which nearly cancels it.

**Fix.** The score is the cosine of the stored vector: the inner product is divided by its norm, unless that is
1 within float32 precision. The squared distance for a norm n is (n − 1)² + n (2 − 2 cosine), which is within
the codes' error bounds of the new measure. Rows, codes and saved indexes therefore stay as they are, and so do
float32 scores. Encoding the renormalized vector, as the report proposed, is unnecessary.

**Cost.** A second inner product for each reranked or exactly compared cosine vector. Float16 cosine scores
change in the fourth decimal place.

**Test.** `rounded_unit_vectors_have_one_order_in_ordinary_and_exact_searches` had 0.785 without the fix.
