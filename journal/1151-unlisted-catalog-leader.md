# 1151: A former voter led the catalog's group, and the catalog had no leader

## Problem

Found by the independent test of the overrides, also in 0.2.0. After `force-rejoin --catalog`, a drained former voter
with the longest log won the election. The catalog took no request until that node was stopped.

## Cause

Nodes look for the leader among the replicas that the catalog lists, and an unlisted replica does not act as the
leader. Nothing transferred its leadership.

## Fix

A node whose unlisted catalog replica leads transfers the leadership to a listed voter. It checks once a second.
The new leader then changes Raft's voters to the listed ones.

## Limits

The transfer needs a listed voter that is also a voter in the former voter's log. A log that shares no voter
with the catalog's placement is not tested.

## Test

`catalog_resumes_if_a_former_voter_wins_the_election_after_an_override`.
