//! Chooses the view for a read, and retains it for the further reads of the request.

use std::sync::Arc;
use std::time::Instant;

use arc_swap::Guard;
use raftvec_api::read_request::Operation;
use raftvec_api::read_response::Result as ReadResult;
use raftvec_api::{Error, ReadRequest, ReadResponse, Result};

use super::Shard;
use crate::placement::Scope;
use crate::view::View;

pub(super) struct SelectedView {
    pub view: Guard<Arc<View>>,
    /// Whether a newer view had been published when the read began.
    pub is_replaced: bool,
}

/// Returns the position that `request` must read.
pub(super) fn get_pinned_position(request: &ReadRequest) -> Option<u64> {
    request.view_pin?.position
}

impl Shard {
    /// Returns `None` if this replica cannot answer at the position of the request's `view_pin`.
    pub(super) fn select_view(
        &self,
        request: &ReadRequest,
        scope: Scope,
    ) -> Result<Option<SelectedView>> {
        let pinned_position = get_pinned_position(request);
        let position = pinned_position.or(match &request.operation {
            Some(Operation::Query(query)) => query.view.as_ref().and_then(|view| view.position),
            Some(Operation::Get(get)) => get.position,
            _ => None,
        });
        let newest = SelectedView {
            view: self.published_view.load(),
            is_replaced: false,
        };
        let Some(position) = position.filter(|&index| index != newest.view.applied_index) else {
            return Ok(Some(newest));
        };
        // A view from before a move to this shard would show the tenant without its items.
        let target = request.target.as_ref();
        let tenant = newest.view.check_target(target, scope)?;
        let has_tenant = |view: &Arc<View>| {
            view.check_target(target, scope).is_ok()
                && view.get_layout(tenant).version == newest.view.get_layout(tenant).version
        };
        let view = self.retained_views.find_view(position, Instant::now());
        let retained = view.filter(has_tenant).map(|view| SelectedView {
            view: Guard::from_inner(view),
            is_replaced: true,
        });
        Ok(retained.or(pinned_position.is_none().then_some(newest)))
    }

    /// Answers a read for which [`Self::select_view`] has found no view.
    pub(super) fn report_lost_view(&self, request: &ReadRequest) -> Result<ReadResponse> {
        // The replica with the view may still answer, so the router must not start again yet.
        if request.is_hedge {
            return Err(Error::deadline_exceeded(
                "the read is a hedge, and this replica does not have the view at view_pin.position",
            ));
        }
        Ok(ReadResponse::default())
    }

    /// Retains the view from which `result` was read, if `request` asks for that. Then it returns the
    /// view's position.
    pub(super) fn retain_view(
        &self,
        request: &ReadRequest,
        SelectedView { view, is_replaced }: &SelectedView,
        result: &mut ReadResult,
    ) -> Option<u64> {
        let position = view.applied_index;
        let mut retention_ms = request.view_pin.map(|pin| pin.retention_ms);
        if let (Some(Operation::Query(query)), ReadResult::Query(result)) =
            (&request.operation, result)
            && let Some(request) = &query.view
        {
            retention_ms = retention_ms.max(Some(request.retention_ms));
            if let Some(omitted_data) = &mut result.omitted_data {
                omitted_data.position = position;
                retention_ms = retention_ms.max(Some(request.omitted_data_retention_ms));
            }
        }
        let views = &self.retained_views;
        match (retention_ms?, is_replaced) {
            (0, _) => {}
            (duration_ms, true) => views.renew_view(position, duration_ms, Instant::now()),
            (duration_ms, false) => views.retain_view(position, view, duration_ms, Instant::now()),
        }
        Some(position)
    }
}
