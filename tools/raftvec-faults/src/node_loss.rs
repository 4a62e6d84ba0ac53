//! Rounds in which a node stays lost while others reboot or lose power.

use std::time::Duration;

use rand::prelude::*;

use crate::{Fault, FaultKind, Step, choose_element};

/// One round with a lost node follows this many other rounds.
const ROUND_INTERVAL: usize = 5;

/// Inserts rounds into `plan` in which the cluster must serve again before the lost node returns.
pub fn add_node_loss_rounds(plan: &[Step], seed: u64, node_count: usize) -> Vec<Step> {
    let mut rng = StdRng::seed_from_u64(!seed);
    let mut steps = Vec::new();
    for (index, round) in plan
        .split_inclusive(|step| *step == Step::AwaitRecovery)
        .enumerate()
    {
        steps.extend(round);
        if index % ROUND_INTERVAL == 0 && round.ends_with(&[Step::AwaitRecovery]) {
            let is_power_loss = index / ROUND_INTERVAL % 2 == 1;
            steps.extend(generate_node_loss_round(
                is_power_loss,
                node_count,
                &mut rng,
            ));
        }
    }
    steps
}

/// Returns a power loss from which one node does not return, and which may need the operator's
/// command. Or else a node dies, and another must reboot unaided, possibly with a damaged disk.
pub fn generate_node_loss_round(
    is_power_loss: bool,
    node_count: usize,
    rng: &mut StdRng,
) -> Vec<Step> {
    use FaultKind::{EmptyDisk, Kill, OldDisk, Reboot, RebootAll};
    use Step::{AwaitDemotions, AwaitRecovery, AwaitService, Heal, Inject, Wait};

    let lost_index = rng.random_range(0..node_count);
    let loss = Fault::new(Kill, lost_index);
    let wait = Wait(Duration::from_millis(rng.random_range(0..1_500)));
    let mut steps = if is_power_loss {
        let power_loss = Fault::new(RebootAll, lost_index);
        // The loss may also precede the power loss, by more or less than a demotion takes.
        let mut faults = [loss, power_loss];
        faults.shuffle(rng);
        let [first, second] = faults.map(Inject);
        vec![
            first,
            wait,
            second,
            Heal(power_loss),
            AwaitService {
                may_use_command: true,
            },
        ]
    } else {
        let node_index = (lost_index + rng.random_range(1..node_count)) % node_count;
        let reboot = Fault {
            seed: rng.random::<u64>() | 1,
            ..Fault::new(
                choose_element(&[Reboot, Reboot, OldDisk, EmptyDisk], rng),
                node_index,
            )
        };
        vec![
            Inject(loss),
            AwaitDemotions,
            wait,
            Inject(reboot),
            Heal(reboot),
            AwaitService {
                may_use_command: false,
            },
        ]
    };
    steps.extend([wait, Heal(loss), AwaitRecovery]);
    steps
}
