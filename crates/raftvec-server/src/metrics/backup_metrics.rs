//! Metrics of the continuous backups, which the catalog leader exports.

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use raftvec_api::ContinuousBackup;

type GaugeFamily = Family<Vec<(&'static str, String)>, Gauge<f64, AtomicU64>>;

pub fn register_backup_metrics(registry: &mut Registry, backups: &[ContinuousBackup]) {
    let (ages, expiry_failures) = (GaugeFamily::default(), GaugeFamily::default());
    for backup in backups {
        let policy = backup.policy.clone().unwrap_or_default();
        let labels = vec![("collection", policy.collection), ("url", policy.url)];
        if !backup.is_collection_deleted {
            ages.get_or_create(&labels).set(backup.age_ms as f64 / 1e3);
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
