use rand::prelude::*;

use super::*;

/// Those of 3 M rows.
const SEARCH_TIME: Duration = Duration::from_micros(200);
const SCAN_TIME: Duration = Duration::from_millis(6);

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
            let Some(plan) = self
                .audit
                .plan_search(AuditClass::new(1, false, false, 1.0))
            else {
                scan_count += 1;
                continue;
            };
            let is_missed = (self.rng).random_bool(get_miss_probability(plan.margin_factor));
            let charge = plan.try_start_audit(&self.budget, false, SEARCH_TIME, SCAN_TIME);
            if charge.is_some() || !plan.is_trusted {
                self.audit.record_audit(plan, is_missed.into());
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
    let (audit, class) = (Audit::default(), AuditClass::new(1, false, true, 1.0));
    let plan_search = || audit.plan_search(class).unwrap();
    for _ in 0..2 {
        audit.record_audit(plan_search(), 1.0);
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
fn miss_share_treats_equal_scores_as_interchangeable() {
    let create_neighbors = |first_row, scores: [f32; 4]| {
        Vec::from_iter(
            (first_row..)
                .zip(scores)
                .map(|(row, score)| Neighbor { row, score }),
        )
    };
    let actual = create_neighbors(0, [1.0, 3.0, 3.0, 4.0]);
    let expected = create_neighbors(10, [1.0, 2.0, 3.0, 3.0]);
    assert_eq!(
        compute_miss_share(Metric::Euclidean, &actual, &expected),
        0.25
    );
}

#[test]
fn truncated_beams_answer_only_after_audits_have_verified_them() {
    let (audit, class) = (Audit::default(), AuditClass::new(1, false, true, 1.0));
    let plans = std::iter::from_fn(|| audit.plan_search(class).filter(|plan| !plan.is_trusted));
    let audit_count = plans.map(|plan| audit.record_audit(plan, 0.0)).count();
    assert_eq!(audit_count, 13);
    assert!(audit.plan_search(class).unwrap().is_trusted);
}
