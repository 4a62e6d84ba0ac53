# 903: An abstaining voter blocked the catalog's election

## Problem

Found by the independent test of durability. With two of six voters down, the leader returned with an empty disk. Its poll
succeeded, but no leader was elected.

## Cause

A replica that has lost data abstained if the other voters were a majority, whether or not they answered.

## Fix

Only the voters that replied count. The replica still votes only at or above its floor, which is all that protects a restored
disk after a reboot. Abstention was never needed for safety. A poll of an odd set needs every counted voter, so nothing changes there.

## Cost

A poll ends with the first majority of replies, so a voter of an even set may also vote when all others are running.

## Tests

`leader_returns_with_an_empty_disk_while_two_of_six_voters_are_down`, and the model check
`leader_is_electable_after_a_data_loss_while_one_of_four_voters_is_lost`.
