//! Limits the share of time that a job takes while queries run. Their cost serves as the clock.

/// The pause after a step lasts this many times as long as the step.
const PAUSE_PER_STEP_TIME: u64 = 9;
/// Queries count as stopped after this many checks without one. A worker makes several checks in
/// quick succession before it sleeps.
const MAX_IDLE_CHECK_COUNT: u32 = 8;
/// The cost of a few queries. If less was served during a step, the cores have time to spare.
const MIN_BUSY_COST: u64 = 10_000;

#[derive(Default)]
pub(super) struct QueryPacer {
    /// The serving cost at which the pause ends.
    resume_cost: u64,
    last_cost: u64,
    idle_check_count: u32,
}

impl QueryPacer {
    /// Starts the pause after a step, during which the serving cost rose to `end_cost`.
    pub fn record_step(&mut self, start_cost: u64, end_cost: u64) {
        let step_cost = end_cost.saturating_sub(start_cost);
        if step_cost >= MIN_BUSY_COST {
            self.resume_cost = end_cost + PAUSE_PER_STEP_TIME * step_cost;
        } else {
            self.resume_cost = 0;
        }
    }

    /// The pause ends early if the queries stop.
    pub fn is_paused(&mut self, serving_cost: u64) -> bool {
        if std::mem::replace(&mut self.last_cost, serving_cost) == serving_cost {
            self.idle_check_count += 1;
        } else {
            self.idle_check_count = 0;
        }
        serving_cost < self.resume_cost && self.idle_check_count < MAX_IDLE_CHECK_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn job_takes_a_tenth_of_the_time_only_while_queries_are_frequent() {
        let (mut pacer, mut cost) = (QueryPacer::default(), 0);
        let mut count_steps = |cost_per_tick| {
            let run_tick = |_: &u32| {
                let is_running = !pacer.is_paused(cost);
                if is_running {
                    pacer.record_step(cost, cost + cost_per_tick);
                }
                cost += cost_per_tick;
                is_running
            };
            (0..1001).filter(run_tick).count()
        };
        assert_eq!(count_steps(0), 1001);
        assert_eq!(count_steps(MIN_BUSY_COST - 1), 1001);
        assert_eq!(count_steps(MIN_BUSY_COST), 101);
        assert!(count_steps(0) > 980);
    }
}
