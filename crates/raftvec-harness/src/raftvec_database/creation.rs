//! Creates the collection of a [`RaftvecDatabase`].

use std::sync::Arc;

use anyhow::{Context, Result};
use raftvec_api::{CollectionSpec, ErrorCode, PayloadFieldType, SessionToken};
use raftvec_client::GrpcConfig;

use super::{AttemptCounter, Collection, RaftvecDatabase, build_collection_spec};
use crate::{BUCKET_FIELD, Dataset, LANGUAGE_FIELD};

/// One connection cannot carry enough unary calls to saturate a node. One stream can.
const UNARY_CLIENT_COUNT: usize = 4;

impl RaftvecDatabase {
    /// Creates an empty collection with a random name for `dataset`. Replicas are numbered in the
    /// order of `grpc_addresses`.
    pub async fn create(
        grpc_addresses: &[String],
        config: &GrpcConfig,
        dataset: &Dataset,
    ) -> Result<Self> {
        let spec = build_collection_spec(dataset);
        Ok(
            Self::create_from_spec(grpc_addresses, config, dataset, spec)
                .await?
                .0,
        )
    }

    /// Replica indexes number the nodes of all shards.
    pub(crate) async fn create_from_spec(
        grpc_addresses: &[String],
        config: &GrpcConfig,
        dataset: &Dataset,
        spec: CollectionSpec,
    ) -> Result<(Self, raftvec_api::Collection)> {
        let client_count = if config.use_unary_calls {
            UNARY_CLIENT_COUNT
        } else {
            1
        };
        let attempts = Arc::<AttemptCounter>::default();
        let clients = (0..client_count)
            .map(|_| attempts.create_client(grpc_addresses, config))
            .collect::<Result<Vec<_>, _>>()?;
        let mut initial_spec = spec.clone();
        if dataset.is_migrating {
            initial_spec.generations.truncate(1);
        }
        let created = clients[0]
            .create_collection(initial_spec)
            .await
            .context("cannot create the collection")?;
        let mut replica_nodes = clients[0].refresh_topology().await?.nodes.clone();
        // The replicas of a collection with several shards move between all nodes.
        replica_nodes.retain(|node| {
            created.shards.len() > 1
                || created
                    .shards
                    .iter()
                    .any(|shard| shard.node_ids.contains(&node.id))
        });
        replica_nodes.sort_by_key(|node| {
            grpc_addresses
                .iter()
                .position(|address| *address == node.grpc_address)
        });
        let database = Self {
            collection: Arc::new(Collection {
                spec,
                config: config.clone(),
                clients,
                attempts,
                replica_nodes,
                has_string_ids: dataset.has_payloads,
            }),
            token: Arc::new(SessionToken::new(&created.uuid, 0, 0).into()),
        };
        if dataset.has_payloads {
            database.create_payload_indexes().await?;
        }
        Ok((database, created))
    }

    async fn create_payload_indexes(&self) -> Result<()> {
        let session = self.open_session(None);
        for (key, field_type) in [
            (BUCKET_FIELD, PayloadFieldType::Integer),
            (LANGUAGE_FIELD, PayloadFieldType::Keyword),
        ] {
            match session.create_payload_index(key, field_type).await {
                // The `baseline` tag, which comparisons run, has no payload indexes.
                Err(error) if error.code() != ErrorCode::InvalidArgument => {
                    return Err(error.into());
                }
                _ => {}
            }
        }
        Ok(())
    }
}
