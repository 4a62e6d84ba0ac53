//! The gRPC `Data` service.

use std::sync::Arc;

use async_trait::async_trait;
use raftvec_api::data_server::Data;
use raftvec_api::{ReadRequest, ReadResponse, Target, WriteRequest, WriteResponse};
use raftvec_auth::Caller;
use raftvec_client::{Client, RequestOptions};
use tonic::{Request, Response, Status};

use crate::shard_service::ShardService;

/// Passes routed requests to the local replicas, and routes the others.
#[derive(Clone)]
pub struct DataService {
    pub shards: Arc<ShardService>,
    pub router: Client,
}

fn has_route(target: &Option<Target>) -> bool {
    target.as_ref().is_some_and(|target| target.route.is_some())
}

#[async_trait]
impl Data for DataService {
    async fn write(
        &self,
        request: Request<WriteRequest>,
    ) -> Result<Response<WriteResponse>, Status> {
        let caller = Caller::from_extensions(request.extensions())?;
        let mut request = request.into_inner();
        caller.authorize_write(&mut request)?;
        Ok(Response::new(if has_route(&request.target) {
            request.validate()?;
            self.shards.write(request).await?
        } else {
            self.router
                .write(request, RequestOptions::default())
                .await?
        }))
    }

    async fn read(&self, request: Request<ReadRequest>) -> Result<Response<ReadResponse>, Status> {
        Caller::from_extensions(request.extensions())?.authorize_read(request.get_ref())?;
        let request = request.into_inner();
        Ok(Response::new(if has_route(&request.target) {
            request.validate()?;
            self.shards.read(request).await?
        } else {
            self.router.read(request, RequestOptions::default()).await?
        }))
    }
}
