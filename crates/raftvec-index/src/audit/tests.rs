use rand::prelude::*;

use super::*;

/// Those of 3 M rows.
const SEARCH_TIME: Duration = Duration::from_micros(200);
const SCAN_TIME: Duration = Duration::from_millis(6);

fn create_class(is_truncated: bool) -> AuditClass {
    let count = ResultCount::from(1).resolve_defaults();
    AuditClass::new(count, false, is_truncated, 1.0)
}

/// One class of queries in a process without idle time.
struct Simulation {
    audit: Audit,
    budget: std::sync::Arc<AuditBudget>,
    rng: SmallRng,
}

impl Simulation {
    fn new() -> Self {
        Self {
            audit: Audit::default(),
            budget: AuditBudget::new(Duration::default, Duration::default),
            rng: SmallRng::seed_from_u64(1),
        }
    }

    /// `get_miss_probability` takes the margin's factor. Returns the recall and the share of scans.
    fn run_queries(&mut self, count: usize, get_miss_probability: impl Fn(f32) -> f64) -> [f64; 2] {
        let (mut miss_count, mut scan_count) = (0, 0);
        for _ in 0..count {
            let Some(plan) = self.audit.plan_search(create_class(false), false) else {
                scan_count += 1;
                continue;
            };
            let is_missed = (self.rng).random_bool(get_miss_probability(plan.margin_factor));
            let charge = plan.try_start_audit(&self.budget, false, SEARCH_TIME, SCAN_TIME);
            if charge.is_some() || !plan.is_trusted {
                self.audit.record_audit(plan, is_missed.into(), 1.0);
                scan_count += 1;
            } else {
                miss_count += usize::from(is_missed);
            }
        }
        [count - miss_count, scan_count].map(|value| value as f64 / count as f64)
    }
}

#[test]
fn recall_holds_for_any_miss_probability_that_no_margin_lowers() {
    for probability in [0.045, 0.055, 0.07, 0.1, 0.3, 1.0] {
        let [recall, _] = Simulation::new().run_queries(3_000_000, |_| probability);
        assert!(recall >= 0.95, "probability={probability}, recall={recall}");
    }
}

#[test]
fn scans_add_under_a_fifth_to_a_class_whose_calibrated_or_doubled_margin_suffices() {
    for probability in [0.0, 0.015, 0.1] {
        let mut simulation = Simulation::new();
        let get_miss_probability = |factor: f32| probability / f64::from(factor).powi(4);
        simulation.run_queries(100_000, get_miss_probability);
        let [recall, scan_share] = simulation.run_queries(3_000_000, get_miss_probability);
        let overhead = scan_share * SCAN_TIME.div_duration_f64(SEARCH_TIME);
        assert!(
            recall >= 0.96 && overhead < 0.2,
            "probability={probability}, recall={recall}, overhead={overhead}"
        );
    }
}

#[test]
fn recall_holds_for_a_class_that_needs_nearly_twice_its_margin() {
    for probability in [0.15, 0.2, 0.3, 0.36, 0.5, 0.7] {
        let mut simulation = Simulation::new();
        let get_miss_probability = |factor: f32| probability / f64::from(factor).powi(4);
        simulation.run_queries(100_000, get_miss_probability);
        let [recall, _] = simulation.run_queries(3_000_000, get_miss_probability);
        assert!(recall >= 0.95, "probability={probability}, recall={recall}");
    }
}

#[test]
fn class_scans_within_a_second_of_a_shift_and_returns_to_the_graph_after_it() {
    let mut simulation = Simulation::new();
    for _ in 0..20 {
        simulation.run_queries(100_000, |_| 0.0);
        assert!(simulation.run_queries(10_000, |_| 0.0)[1] < 0.01);
        simulation.run_queries(5000, |_| 0.5);
        assert_eq!(simulation.run_queries(1000, |_| 0.5), [1.0, 1.0]);
    }
}

#[test]
fn abandoned_searches_lower_a_raised_margin_and_verify_nothing() {
    let (audit, class) = (Audit::default(), create_class(true));
    let plan_search = || audit.plan_search(class, false).unwrap();
    for _ in 0..2 {
        audit.record_audit(plan_search(), 1.0, 1.0);
    }
    let old_plan = plan_search();
    assert!(old_plan.margin_factor > 1.7);
    for _ in 0..100 {
        audit.record_abandoned_search(plan_search());
    }
    let plan = plan_search();
    assert_eq!((plan.margin_factor, plan.deficit), (1.0, old_plan.deficit));
}

#[test]
fn new_class_answers_only_after_audits_have_verified_it() {
    for (is_truncated, max_row_weight, expected_count) in
        [(false, 1.0, 13), (true, 0.1, 13), (false, 3.0, 38)]
    {
        let (audit, class) = (Audit::default(), create_class(is_truncated));
        let plans = std::iter::from_fn(|| {
            audit
                .plan_search(class, false)
                .filter(|plan| !plan.is_trusted)
        });
        let audits = plans.map(|plan| audit.record_audit(plan, 0.0, max_row_weight));
        assert_eq!(audits.count(), expected_count);
        assert!(audit.plan_search(class, false).unwrap().is_trusted);
    }
}

#[test]
fn failure_of_a_class_that_was_saved_as_trusted_is_reported_once() {
    let count_reports = |audit: &Audit, miss_share| {
        let plans = (0..1000).filter_map(|_| audit.plan_search(create_class(false), false));
        (plans.filter(|&plan| audit.record_audit(plan, miss_share, 1.0))).count()
    };
    let (audit, loaded) = (Audit::default(), Audit::default());
    for miss_share in [0.0, 1.0, 0.0] {
        assert_eq!(count_reports(&audit, miss_share), 0);
    }
    loaded.restore_classes(audit.capture_classes());
    for audit in [&audit, &loaded] {
        let counts = [0.0, 1.0, 0.0, 1.0].map(|miss_share| count_reports(audit, miss_share));
        assert_eq!(counts, [0, 1, 0, 0]);
    }
}

#[test]
fn both_halves_of_periodic_bursts_are_audited_equally_and_within_the_budget() {
    for (burst_length, pause_ms, scan_ms) in [
        (40, 300, 2),
        (40, 60_000, 2),
        (1000, 5000, 6),
        (16, 100, 16),
    ] {
        let (pause, scan_time) = (
            Duration::from_millis(pause_ms),
            Duration::from_millis(scan_ms),
        );
        let mut intervals = (0..burst_length)
            .map(move |index| pause * u32::from(index == 0))
            .cycle();
        let budget = AuditBudget::new(move || intervals.next().unwrap(), Duration::default);
        let (burst_count, mut audit_counts) = (5000, [0; 2]);
        for index in (0..burst_count).flat_map(|_| 0..burst_length) {
            let charge = budget.try_charge_audit(Urgency::Routine, 1.0, SEARCH_TIME, scan_time);
            audit_counts[usize::from(index >= burst_length / 2)] += u32::from(charge.is_some());
        }
        let [early_count, late_count] = audit_counts;
        assert!(
            late_count > early_count * 4 / 5
                && scan_time * (early_count + late_count)
                    < (pause + SEARCH_TIME * burst_length) * burst_count / 15,
            "burst_length={burst_length}, pause_ms={pause_ms}: {audit_counts:?}"
        );
    }
}
