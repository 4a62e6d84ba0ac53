//! The figures of a `scale` run, over all of its load generators.

use std::time::Duration;

use raftvec_harness::{LatencySummary, MigrationProgress, Verdict};
use serde::Serialize;

use super::Scale;
use super::outage_figures::{OutageFigures, summarize_outages};
use super::timeline::{Timeline, WindowFigures};
use super::trace::Trace;
use super::usage::Usage;
use super::verdict::{check_outage, check_steady_window, check_window_requests};

#[derive(Serialize)]
pub struct ScaleReport<'a> {
    scenario: &'static str,
    valid: bool,
    failed_conditions: Vec<String>,
    /// Of the slowest node in any outage.
    time_to_serve_s: Option<f64>,
    rows_per_s: f64,
    options: &'a Scale,
    check: &'a Verdict,
    migration: MigrationProgress,
    idle: &'a Option<Usage>,
    stages: Vec<StageFigures<'a>>,
    outages: Vec<OutageFigures>,
    pub timeline: Vec<TimelineSample>,
}

impl<'a> ScaleReport<'a> {
    pub fn new(trace: &'a Trace) -> Self {
        let (options, timeline) = (&trace.options.deployment, &trace.timeline);
        let outages = summarize_outages(timeline, options.get_phase_duration());
        let (mut failed_conditions, mut stages) =
            (trace.check.list_failed_conditions(), Vec::new());
        let is_correct = failed_conditions.is_empty();
        for (index, stage) in trace.stages.iter().enumerate() {
            let conditions = check_stage(trace, index, &outages);
            stages.push(StageFigures {
                query_rate: stage.query_rate,
                valid: is_correct && conditions.is_empty(),
                figures: timeline.summarize_window(&stage.window),
                usage: &stage.usage,
            });
            failed_conditions.extend(conditions);
        }
        let mut migration = MigrationProgress::default();
        (timeline.seconds.values()).for_each(|second| migration += second.migration);
        Self {
            scenario: "scale",
            valid: failed_conditions.is_empty(),
            failed_conditions,
            time_to_serve_s: outages
                .iter()
                .filter_map(|outage| outage.time_to_serve_s)
                .reduce(f64::max),
            rows_per_s: options.rows as f64 / trace.load_duration.as_secs_f64(),
            options: &trace.options,
            check: &trace.check,
            migration,
            idle: &trace.idle,
            stages,
            outages,
            timeline: list_samples(timeline),
        }
    }
}

/// Checks a stage until its first outage, and each outage that begins before the next stage.
fn check_stage(trace: &Trace, stage_index: usize, outages: &[OutageFigures]) -> Vec<String> {
    let (timeline, mut window) = (&trace.timeline, trace.stages[stage_index].window.clone());
    let get_start_s = |index: usize| {
        let stage = trace.stages.get(index);
        stage.map_or(f64::MAX, |stage| timeline.get_offset_s(stage.window.start))
    };
    let mut is_in_earlier_outage = false;
    for event in (timeline.returns.iter()).filter(|event| event.served_at > window.start) {
        if stage_index > 0 && event.failed_at < window.start {
            is_in_earlier_outage = true;
        } else {
            window.end = window.end.min(event.failed_at).max(window.start);
        }
    }
    let backfill_rate = trace.options.deployment.get_backfill_rate();
    let figures = timeline.summarize_window(&window);
    let mut conditions = if is_in_earlier_outage {
        check_window_requests(&figures)
    } else {
        check_steady_window(&figures, backfill_rate)
    };
    // The last poll before a failure may precede the first stage.
    let start_s = if stage_index == 0 {
        f64::MIN
    } else {
        get_start_s(stage_index)
    };
    for outage in outages {
        if (start_s..get_start_s(stage_index + 1)).contains(&outage.failed_at_s) {
            conditions.extend(check_outage(outage, backfill_rate));
        }
    }
    conditions
}

#[derive(Serialize)]
struct StageFigures<'a> {
    query_rate: u32,
    /// In the stage and its outages.
    valid: bool,
    #[serde(flatten)]
    figures: WindowFigures,
    usage: &'a Option<Usage>,
}

/// One second of the run.
#[derive(Serialize)]
pub struct TimelineSample {
    time_s: f64,
    unix_time_s: u64,
    queries: LatencySummary,
    transferred_bytes: u64,
}

fn list_samples(timeline: &Timeline) -> Vec<TimelineSample> {
    let samples = timeline.seconds.iter().map(|(&unix_time_s, second)| {
        let time = Duration::from_secs(unix_time_s);
        TimelineSample {
            time_s: timeline.get_offset_s(time),
            unix_time_s,
            queries: timeline.summarize_queries(&(time..time + Duration::from_secs(1))),
            transferred_bytes: second.transferred_bytes,
        }
    });
    samples.collect()
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};
    use raftvec_harness::Recall;

    use super::*;
    use crate::scale::monitor::NodeReturn;
    use crate::scale::trace::{Stage, TRACE_VERSION};
    use crate::scale::verdict::tests::{add_query, build_valid_timeline};

    #[test]
    fn failure_at_a_later_rate_invalidates_that_rate_and_the_run() {
        let command = Scale::augment_args(Command::new("scale"));
        let matches = command.get_matches_from(["scale", "--backfill-rate=100"]);
        let stages = [0, 10].map(|start_s| Stage {
            query_rate: 1_010,
            window: Duration::from_secs(start_s)..Duration::from_secs(start_s + 10),
            usage: None,
        });
        let recall = Recall {
            mean: 1.0,
            query_count: 1,
        };
        let mut trace = Trace {
            version: TRACE_VERSION,
            options: Scale::from_arg_matches(&matches).unwrap(),
            load_duration: Duration::from_secs(1),
            check: Verdict {
                recall: [("small_tenants".to_owned(), recall)].into(),
                ..Verdict::default()
            },
            idle: None,
            stages: stages.into(),
            timeline: build_valid_timeline(),
        };
        assert!(ScaleReport::new(&trace).valid);
        add_query(&mut trace.timeline, 15, 10_000, Some("refused"));
        let report = ScaleReport::new(&trace);
        assert!(report.stages[0].valid && !report.stages[1].valid && !report.valid);

        // The later rate is also judged if it begins during an outage.
        trace.timeline.returns.push(NodeReturn {
            node_index: 0,
            replicas: vec![(0, 0)],
            failed_at: Duration::from_secs(5),
            started_at: None,
            served_at: Duration::from_secs(18),
            transferred_bytes: 0,
        });
        assert!(!ScaleReport::new(&trace).stages[1].valid);
    }
}
