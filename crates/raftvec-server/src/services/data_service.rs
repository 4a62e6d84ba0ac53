//! The gRPC `Data` service.

use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use prost::Message;
use raftvec_api::data_server::Data;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    Describe, Error, ErrorCode, REPLICA_REFUSALS, ReadRequest, ReadResponse, RefusalCounts, Result,
    Target, WriteRequest, WriteResponse, create_old_program_error, require_field,
};
use raftvec_auth::{Action, Caller};
use raftvec_client::{Client, RequestOptions};
use raftvec_cluster::RequestPort;
use tonic::{Request, Response, Status};

use crate::ingress::admission::{BodyReservation, RESPONSE_OVERHEAD_BYTES};
use crate::memory::reserve_response;
use crate::services::connector::ForwardingConnector;
use crate::services::shard_service::ShardService;

/// Passes routed requests to the local replicas, and routes the others.
#[derive(Clone)]
pub struct DataService {
    pub shards: Arc<ShardService>,
    pub router: Client,
    pub connector: Arc<ForwardingConnector>,
    pub port: RequestPort,
}

/// Counts a request that failed outside a replica. It names only a tenant that the key covers.
fn count_refusal(error: &Error, caller: &Caller, target: &Option<Target>) {
    let Some(target) = target else { return };
    let is_covered = caller.check_action(Action::Read(&target.tenant)).is_ok();
    let counts = match target.route {
        Some(_) => &REPLICA_REFUSALS,
        None => RefusalCounts::GRPC,
    };
    counts.record_error(
        error,
        &target.collection,
        if is_covered { &target.tenant } else { "" },
    );
}

fn build_options(timeout_ms: Option<u64>) -> RequestOptions {
    let mut options = RequestOptions::default();
    options.timeout = timeout_ms.map_or(options.timeout, Duration::from_millis);
    options
}

impl DataService {
    /// Fails for the route of an old proxy or client, which can apply a write twice or in part.
    fn has_route(&self, target: &Option<Target>) -> Result<bool> {
        match target.as_ref().and_then(|target| target.route.as_ref()) {
            Some(route) if route.layout_epoch.is_none() => Err(create_old_program_error(
                "a proxy, command or Rust client",
                "target.route.layout_epoch is missing",
            )),
            Some(route) => (self.connector.cluster.admit_router(route, self.port)).map(|()| true),
            None => Ok(false),
        }
    }

    pub async fn handle_write(
        &self,
        caller: &Caller,
        mut request: WriteRequest,
    ) -> Result<WriteResponse> {
        let is_routed = (caller.authorize_write(&mut request))
            .and_then(|()| self.has_route(&request.target))
            .inspect_err(|error| count_refusal(error, caller, &request.target))?;
        if !is_routed {
            let target = request.target.clone();
            let options = build_options(request.timeout_ms);
            // The router's future is many times the size of the other branch's.
            return Box::pin(self.router.write(request, options))
                .await
                .inspect_err(|error| count_refusal(error, caller, &target));
        }
        request.validate()?;
        if matches!(request.operation, Some(Operation::MergeDeletedTenant(_)))
            && caller.check_action(Action::Administer).is_err()
        {
            Box::pin(self.verify_tenant_deletion(&mut request)).await?;
        }
        self.connector.write_or_relay(request).await
    }

    /// The home shard trusts a merge's `deleted_layout_version`, with which a caller that may not
    /// move tenants could move a live one. This clears the field unless the tenant is deleted.
    async fn verify_tenant_deletion(&self, request: &mut WriteRequest) -> Result<()> {
        let (Some(target), Some(Operation::MergeDeletedTenant(merge))) =
            (&request.target, &mut request.operation)
        else {
            return Ok(());
        };
        // The route selects the collection, whatever `target.collection` is.
        let route = require_field("target.route", target.route.as_ref())?;
        let shard =
            (self.connector.cluster).get_replica(&route.collection_uuid, route.shard_index)?;
        let spec = require_field("spec", shard.collection.spec.as_ref())?;
        let session = (self.router.open_session(&spec.name)).with_tenant(&target.tenant);
        match session.describe(Describe::default()).await {
            Ok(_) => merge.deleted_layout_version = None,
            Err(error) if error.code() == ErrorCode::NotFound => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    pub async fn handle_read(
        &self,
        caller: &Caller,
        request: Box<ReadRequest>,
        arrival_time: Instant,
    ) -> Result<ReadResponse> {
        let is_routed = (caller.authorize_read(&request))
            .and_then(|()| self.has_route(&request.target))
            .inspect_err(|error| count_refusal(error, caller, &request.target))?;
        if !is_routed {
            let target = request.target.clone();
            let options = build_options(request.timeout_ms);
            return Box::pin(self.router.read(*request, options))
                .await
                .inspect_err(|error| count_refusal(error, caller, &target));
        }
        request.validate()?;
        self.shards.read(request, arrival_time).await
    }
}

#[async_trait]
impl Data for DataService {
    async fn write(
        &self,
        request: Request<WriteRequest>,
    ) -> Result<Response<WriteResponse>, Status> {
        let caller = Caller::from_extensions(request.extensions())?;
        let response = self.handle_write(&caller, request.into_inner()).await?;
        Ok(Response::new(response))
    }

    async fn read(&self, request: Request<ReadRequest>) -> Result<Response<ReadResponse>, Status> {
        let caller = Caller::from_extensions(request.extensions())?;
        let response = self
            .handle_read(&caller, request.into_inner().into(), Instant::now())
            .await?;
        // The capacity of tonic's buffer grows by doubling.
        let reservation = reserve_response(RESPONSE_OVERHEAD_BYTES + 2 * response.encoded_len())?;
        let mut response = Response::new(response);
        response
            .extensions_mut()
            .insert(BodyReservation(Arc::new(reservation)));
        Ok(response)
    }
}
