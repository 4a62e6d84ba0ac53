//! The gRPC `Admin` service.

use std::sync::Arc;

use async_trait::async_trait;
use raftvec_api as api;
use raftvec_api::admin_server::Admin;
use tonic::{Request, Response};

use crate::ClusterNode;

type GrpcResult<T> = tonic::Result<Response<T>>;

pub struct AdminService {
    pub cluster: ClusterNode,
}

pub async fn read_topology(
    cluster: &ClusterNode,
    request: api::GetTopologyRequest,
) -> api::Result<api::Topology> {
    let topology = if request.linearizable {
        cluster.fetch_topology().await?
    } else {
        cluster.get_topology()?
    };
    Ok(Arc::unwrap_or_clone(topology))
}

#[async_trait]
impl Admin for AdminService {
    async fn init_cluster(
        &self,
        _: Request<api::InitClusterRequest>,
    ) -> GrpcResult<api::InitClusterResponse> {
        Ok(self.cluster.init_cluster().await?.into())
    }

    async fn get_topology(
        &self,
        request: Request<api::GetTopologyRequest>,
    ) -> GrpcResult<api::Topology> {
        Ok(read_topology(&self.cluster, request.into_inner())
            .await?
            .into())
    }

    async fn get_cluster_status(
        &self,
        _: Request<api::GetClusterStatusRequest>,
    ) -> GrpcResult<api::ClusterStatus> {
        Ok(self.cluster.get_cluster_status().await?.into())
    }

    async fn get_node_status(
        &self,
        _: Request<api::GetNodeStatusRequest>,
    ) -> GrpcResult<api::NodeStatus> {
        Ok(self.cluster.get_node_status().into())
    }

    async fn create_collection(
        &self,
        request: Request<api::CollectionSpec>,
    ) -> GrpcResult<api::Collection> {
        Ok(self
            .cluster
            .create_collection(request.into_inner())
            .await?
            .into())
    }

    async fn delete_collection(
        &self,
        request: Request<api::DeleteCollectionRequest>,
    ) -> GrpcResult<api::DeleteCollectionResponse> {
        Ok(self
            .cluster
            .delete_collection(request.into_inner())
            .await?
            .into())
    }

    async fn save_snapshots(
        &self,
        _: Request<api::SaveSnapshotsRequest>,
    ) -> GrpcResult<api::NodeStatus> {
        Ok(self.cluster.save_snapshots().await?.into())
    }

    async fn drain_node(
        &self,
        request: Request<api::DrainNodeRequest>,
    ) -> GrpcResult<api::DrainNodeResponse> {
        Ok(self.cluster.drain_node(request.into_inner()).await?.into())
    }

    async fn remove_node(
        &self,
        request: Request<api::RemoveNodeRequest>,
    ) -> GrpcResult<api::RemoveNodeResponse> {
        Ok(self.cluster.remove_node(request.into_inner()).await?.into())
    }

    async fn force_rejoin(
        &self,
        request: Request<api::ForceRejoinRequest>,
    ) -> GrpcResult<api::ForceRejoinResponse> {
        Ok(self
            .cluster
            .force_rejoin(request.into_inner())
            .await?
            .into())
    }
}
