# 1364: An update of the StatefulSet stopped a second pod

## Problem

With `podManagementPolicy: Parallel` and without the gate `MaxUnavailableStatefulSet`, `updateStatefulSet` in Kubernetes' `stateful_set_control.go` waits only
for the pods with a higher ordinal than the one that it deletes. It does not consult the PodDisruptionBudget.

I ran kube-apiserver and kube-controller-manager 1.34.3, and set the pods' conditions through the API. With `raftvec-0` unready, a change of the image deleted `raftvec-2` within 3 s.

## Options

| Option | Verdict |
|---|---|
| `OrderedReady` | The first pod never becomes ready alone, so the cluster could not start. The field is also immutable. |
| `rollingUpdate.maxUnavailable` | It depends on the gate. |
| A `preStop` hook that waits for the others | The grace period ends it, and the pod has already left the Service. |
| `OnDelete`, and evictions | Chosen. `eviction.go` refuses a ready pod while the budget is used, and allows the only unready one. |

## Result

In the same setup the change deleted nothing. `deploy/update-pods` evicted the unready pod first, and each other pod only after the previous one was ready. The API refused nine evictions.

Applying the new manifest over the old one failed at first, because the server had added default parameters for `RollingUpdate`. `rollingUpdate: null` removes them.

An update now takes a second command. No kubelet ran the pods.
