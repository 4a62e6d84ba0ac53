//! Tells a node about the errors that the proxy has returned, for the dashboard and the alerts.
//!
//! The proxy has no API key of its own, so each report has the key of the callers that it is about.

use std::sync::Arc;
use std::time::Duration;

use axum::response::Response;
use raftvec_api::RefusalDetail;
use raftvec_client::Client;

use super::connector::{KeyConnector, REQUEST_KEY};

const REPORT_DELAY: Duration = Duration::from_secs(1);
/// Further refusals in a report are counted by cause, without names.
const MAX_NAMED_DETAIL_COUNT: usize = 16;

/// Reports `response` soon, if [`raftvec_http::RefusalRecorder`] has counted it.
pub fn queue_refusal(client: &Client, response: &mut Response) {
    if let Some(key) = response.extensions_mut().remove::<Arc<KeyConnector>>()
        && let Some(detail) = response.extensions_mut().remove()
    {
        let mut details = key.unreported_refusals.lock();
        if details.is_empty() {
            tokio::spawn(send_report(client.clone(), key.clone()));
        }
        merge_detail(&mut details, detail);
    }
}

fn merge_detail(details: &mut Vec<RefusalDetail>, detail: RefusalDetail) {
    let found = details.iter_mut().find(|row| {
        (&row.cause, &row.collection, &row.tenant)
            == (&detail.cause, &detail.collection, &detail.tenant)
    });
    let has_names = !detail.collection.is_empty() || !detail.tenant.is_empty();
    if let Some(row) = found {
        row.count += detail.count;
    } else if has_names && details.len() >= MAX_NAMED_DETAIL_COUNT {
        merge_detail(details, detail.with_target("", ""));
    } else {
        details.push(detail);
    }
}

async fn send_report(client: Client, key: Arc<KeyConnector>) {
    tokio::time::sleep(REPORT_DELAY).await;
    let details = std::mem::take(&mut *key.unreported_refusals.lock());
    if let Err(error) = (REQUEST_KEY.scope(key, client.report_refusals(details))).await {
        tracing::debug!(%error, "cannot report refusals");
    }
}

#[cfg(test)]
mod tests {
    use raftvec_api::Error;

    use super::*;

    #[test]
    fn report_is_bounded_and_keeps_the_total() {
        let (mut details, error) = (Vec::new(), Error::overloaded("the queue is full"));
        for index in 0..1_000 {
            let detail = RefusalDetail::from_error(&error, "c", &(index % 100).to_string());
            merge_detail(&mut details, detail.unwrap());
        }
        assert_eq!(details.len(), MAX_NAMED_DETAIL_COUNT + 1);
        assert_eq!(details[0].count, 10);
        assert_eq!(details.iter().map(|row| row.count).sum::<u64>(), 1_000);
    }
}
