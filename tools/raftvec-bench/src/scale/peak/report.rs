//! The report of `peak` and `overload`, which joins the trials with the final check.

use raftvec_harness::Verdict;
use serde::Serialize;

use super::PeakOptions;
use super::overload::OverloadFigures;
use super::trial::{Trial, find_highest_valid_rate};

/// Times count from the start of the load.
#[derive(Default, Serialize)]
pub struct LoadFigures {
    /// Until every replica has indexed the rows, which includes the moves that begin meanwhile.
    pub rows_per_s: f64,
    pub acknowledged_s: f64,
    pub indexed_s: f64,
    /// Absent if tenants or replicas still moved after `--settle-s`.
    pub settled_s: Option<f64>,
    pub aged_s: f64,
    pub shard_count: usize,
}

#[derive(Serialize)]
pub struct PeakReport<'a> {
    pub scenario: &'static str,
    /// The highest rate that is valid without an outage and in each of `--outages`.
    pub valid_query_rate: Option<u32>,
    /// The highest rate that is valid without an outage, or `--capacity`.
    pub capacity: Option<u32>,
    /// Those on answers and recall, which make every rate invalid.
    pub failed_conditions: Vec<String>,
    pub(super) options: &'a PeakOptions,
    pub load: LoadFigures,
    pub trials: Vec<Trial>,
    pub overload: OverloadFigures,
    pub check: Verdict,
}

impl<'a> PeakReport<'a> {
    pub(super) fn new(
        scenario: &'static str,
        options: &'a PeakOptions,
        load: LoadFigures,
        mut trials: Vec<Trial>,
        overload: OverloadFigures,
        mut check: Verdict,
    ) -> Self {
        for trial in &mut trials {
            let entry = check.recall.remove_entry(&trial.measurement.period_name);
            trial.recall = entry.as_ref().map(|(_, recall)| recall.mean);
            let verdict = Verdict {
                recall: entry.into_iter().collect(),
                ..Verdict::default()
            };
            trial
                .failed_conditions
                .extend(verdict.list_failed_conditions());
        }
        let failed_conditions = check.list_failed_conditions();
        let find_rate = |outages| {
            find_highest_valid_rate(&trials, outages).filter(|_| failed_conditions.is_empty())
        };
        Self {
            scenario,
            valid_query_rate: find_rate(&options.outages),
            capacity: options.capacity.or(find_rate(&[])),
            failed_conditions,
            options,
            load,
            trials,
            overload,
            check,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use clap::{Args, Command, FromArgMatches};
    use raftvec_harness::Recall;

    use super::*;
    use crate::scale::outage::Outage::{self, EmptyRack, Rack};
    use crate::scale::peak::Peak;
    use crate::scale::peak::meter::Cost;
    use crate::scale::peak::summary::format_summary;
    use crate::scale::peak::trial::Measurement;
    use crate::scale::timeline::Timeline;

    fn parse_options(arguments: &str) -> PeakOptions {
        let matches =
            Peak::augment_args(Command::new("peak")).get_matches_from(arguments.split(' '));
        Peak::from_arg_matches(&matches).unwrap().options
    }

    /// 100 and 200 are valid, 300 fails in one outage, and 400 has had only one of the outages.
    fn build_report(options: &PeakOptions, change_check: impl Fn(&mut Verdict)) -> PeakReport<'_> {
        let (mut trials, mut check) = (Vec::new(), Verdict::default());
        let mut add_recall = |name: &str| {
            let recall = Recall {
                mean: 0.99,
                query_count: 600,
            };
            check.recall.insert(name.to_owned(), recall);
        };
        add_recall("filtered");
        for query_rate in [100, 200, 300, 400] {
            for outage in [None::<Outage>, Some(Rack), Some(EmptyRack)] {
                let period_name = format!("{query_rate} {outage:?}");
                add_recall(&period_name);
                let failure = (query_rate == 300 && outage == Some(Rack))
                    .then(|| "query_p99: 60 ms".to_owned());
                trials.push(Trial {
                    query_rate,
                    outage,
                    failed_conditions: Vec::from_iter(failure),
                    recall: None,
                    measurement: Measurement {
                        figures: Timeline::default()
                            .summarize_window(&(Duration::ZERO..Duration::ZERO)),
                        cost: Cost::default(),
                        cpu_us_per_query: 0.0,
                        period_name,
                    },
                    observed_outages: Vec::new(),
                });
            }
        }
        trials.pop();
        change_check(&mut check);
        PeakReport::new(
            "peak",
            options,
            LoadFigures::default(),
            trials,
            OverloadFigures::default(),
            check,
        )
    }

    #[test]
    fn valid_rate_needs_every_outage_and_the_capacity_none() {
        let options = parse_options("peak");
        let report = build_report(&options, |_| {});
        assert_eq!(
            (report.valid_query_rate, report.capacity),
            (Some(200), Some(400))
        );
        assert!(format_summary(&report).ends_with("capacity=400 valid_query_rate=200\n"));
    }

    #[test]
    fn low_recall_invalidates_its_rate_and_a_wrong_answer_every_rate() {
        let options = parse_options("peak");
        let report = build_report(&options, |check| {
            check.recall.get_mut("200 Some(Rack)").unwrap().mean = 0.94;
        });
        assert_eq!(report.valid_query_rate, Some(100));
        let report = build_report(&options, |check| {
            check.first_violations.push("stale".to_owned())
        });
        assert_eq!((report.valid_query_rate, report.capacity), (None, None));
    }

    #[test]
    fn default_row_count_follows_the_dimension() {
        assert_eq!(parse_options("peak").deployment.rows, 4_500_000);
        assert_eq!(
            parse_options("peak --dimensions 768").deployment.rows,
            1_500_000
        );
    }
}
