//! Metrics of the continuous backups, which the catalog leader exports.

use std::sync::atomic::AtomicU64;
use std::time::{Duration, SystemTime};

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use raftvec_api::ContinuousBackup;

type GaugeFamily = Family<Vec<(&'static str, String)>, Gauge<f64, AtomicU64>>;

pub fn register_backup_metrics(registry: &mut Registry, backups: &[ContinuousBackup]) {
    let (ages, expiry_failures) = (GaugeFamily::default(), GaugeFamily::default());
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    for backup in backups {
        let policy = backup.policy.clone().unwrap_or_default();
        let labels = vec![("collection", policy.collection), ("url", policy.url)];
        let time = match backup.newest_point_time_ms {
            0 => Duration::from_secs(policy.start_time_s),
            time_ms => Duration::from_millis(time_ms),
        };
        if !backup.is_collection_deleted {
            ages.get_or_create(&labels)
                .set(now.saturating_sub(time).as_secs_f64());
        }
        (expiry_failures.get_or_create(&labels)).set((!backup.expiry_error.is_empty()).into());
    }
    registry.register(
        "backup_age_seconds",
        "Age of the newest recovery point, or of the policy if no point is known",
        ages,
    );
    registry.register(
        "backup_expiry_failed",
        "1 if the last removal of expired recovery points failed",
        expiry_failures,
    );
}
