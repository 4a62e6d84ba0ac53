//! Metrics of failed requests. Their number does not grow with the tenants.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use raftvec_api::RefusalCounts;

pub fn register_refusal_metrics(registry: &mut Registry, origins: &[&RefusalCounts]) {
    let totals = Family::<[(&str, &str); 2], Counter>::default();
    for counts in origins {
        for (cause, count) in counts.list_totals() {
            let labels = [("origin", counts.get_origin()), ("cause", cause)];
            totals.get_or_create(&labels).inc_by(count);
        }
    }
    registry.register("refusals", "Failed requests", totals);

    let details = Family::<[(&str, String); 4], Counter>::default();
    for detail in RefusalCounts::list_all_details() {
        let labels = [
            ("origin", detail.origin),
            ("cause", detail.cause),
            ("collection", detail.collection),
            ("tenant", detail.tenant),
        ];
        details.get_or_create(&labels).inc_by(detail.count);
    }
    registry.register(
        "tenant_refusals",
        "Failed requests of the tenants that had some recently",
        details,
    );
}
