//! `raftvec reshard`: the commands that place tenants on shards.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use raftvec_api::{
    AddShardsRequest, ClusterStatus, ConfigurePlacementRequest, Describe, TenantMoveState,
};
use raftvec_client::Session;

use crate::admin_client::AdminClient;
use crate::output::{format_table, print_line};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Subcommand)]
pub enum ReshardCommand {
    /// Show the shards and the latest move of each tenant
    Status {
        #[command(flatten)]
        client: AdminClient,
        /// Name of the collection
        collection: String,
    },
    /// Move, split or merge a tenant while it serves, and wait until that has finished
    Move {
        #[command(flatten)]
        client: AdminClient,
        /// Name of the collection
        collection: String,
        /// Name of the tenant, if the collection has tenants
        #[arg(long)]
        tenant: Option<String>,
        /// Indexes of the shards that will hold its items, separated by commas
        #[arg(long, required = true, value_delimiter = ',')]
        shards: Vec<u32>,
    },
    /// Set the size toward which a collection is resharded automatically
    Configure {
        #[command(flatten)]
        client: AdminClient,
        /// Name of the collection
        collection: String,
        /// Items on a shard; a new collection has up to 3200000, and 0 ends automatic resharding
        #[arg(long)]
        target_shard_item_count: u64,
    },
    /// Add empty shards to a collection
    AddShards {
        #[command(flatten)]
        client: AdminClient,
        /// Name of the collection
        collection: String,
        /// Number of shards that the collection will have
        #[arg(long)]
        shard_count: u32,
    },
}

pub async fn run_reshard_command(command: ReshardCommand) -> Result<()> {
    let output = match command {
        ReshardCommand::Status { client, collection } => {
            format_status(&client, &collection).await?
        }
        ReshardCommand::Move {
            client,
            collection,
            tenant,
            shards,
        } => {
            let session = client.connect_grpc().await?.client.open_session(collection);
            move_tenant(&session, &tenant.unwrap_or_default(), shards).await?
        }
        ReshardCommand::Configure {
            client,
            collection,
            target_shard_item_count,
        } => {
            let request = ConfigurePlacementRequest {
                collection,
                target_shard_item_count: Some(target_shard_item_count),
                ..ConfigurePlacementRequest::default()
            };
            client
                .connect_grpc()
                .await?
                .client
                .configure_placement(request)
                .await?;
            match target_shard_item_count {
                0 => "Automatic resharding is off.".to_owned(),
                _ => format!("The target is {target_shard_item_count} items on a shard."),
            }
        }
        ReshardCommand::AddShards {
            client,
            collection,
            shard_count,
        } => {
            let request = AddShardsRequest {
                collection,
                shard_count,
            };
            let collection = client
                .connect_grpc()
                .await?
                .client
                .add_shards(request)
                .await?;
            format!("The collection has {} shards.", collection.shards.len())
        }
    };
    print_line(output)
}

async fn move_tenant(session: &Session, tenant: &str, shard_indexes: Vec<u32>) -> Result<String> {
    let mut tenant_move = session
        .with_tenant(tenant)
        .move_tenant(shard_indexes.clone())
        .await?;
    while tenant_move.is_running() && tenant_move.target_shard_indexes == shard_indexes {
        tokio::time::sleep(POLL_INTERVAL).await;
        let description = session.describe(Describe { list_tenants: true }).await;
        let description = description.context("the move continues, but its state is unknown")?;
        let placement = description.find_placement(tenant);
        tenant_move = placement
            .and_then(|known| known.tenant_move.clone())
            .context("the move is not recorded")?;
    }
    if tenant_move.target_shard_indexes != shard_indexes {
        bail!("the move has ended, and another has begun: {tenant_move}");
    }
    if tenant_move.state() == TenantMoveState::Failed {
        bail!("{tenant_move}");
    }
    Ok(format!("The items are on shards {shard_indexes:?}."))
}

async fn format_status(client: &AdminClient, collection: &str) -> Result<String> {
    let client = client.connect_grpc().await?.client;
    let description = client
        .open_session(collection)
        .describe(Describe { list_tenants: true })
        .await?;
    let topology = client.get_topology().await?;
    let spec = (topology
        .resolve_collection(collection)
        .and_then(|known| known.spec.as_ref()))
    .context("the collection was deleted")?;
    let header = ["TENANT", "ITEMS", "SHARDS", "LATEST MOVE"];
    let rows = description
        .list_tenant_layouts(spec)
        .into_iter()
        .map(|(placement, item_count)| {
            [
                placement.tenant.clone(),
                item_count.to_string(),
                format!("{:?}", placement.layout.unwrap_or_default().shard_indexes),
                placement
                    .tenant_move
                    .map_or_else(String::new, |known| known.to_string()),
            ]
        });
    Ok(format_table(header, rows))
}

/// Returns a table of the moves that the shards' leaders report, if there are any.
pub fn format_tenant_moves(status: &ClusterStatus) -> Option<String> {
    let replicas = status.nodes.iter().flat_map(|node| &node.replicas);
    let mut rows = replicas
        .filter(|replica| replica.is_leader)
        .flat_map(|replica| {
            (replica.tenant_moves.iter()).map(|known| {
                [
                    replica.collection.clone(),
                    known.tenant.clone(),
                    known.to_string(),
                ]
            })
        })
        .peekable();
    rows.peek()?;
    Some(format_table(["COLLECTION", "TENANT", "MOVE"], rows))
}
