//! `raftvec cluster`: the commands that manage nodes.

use clap::builder::NonEmptyStringValueParser;
use raftvec_api::RecoverClusterResponse;
use reqwest::Method;
use serde_json::{Value, json};

use crate::admin_client::AdminClient;
use crate::output::print_line;
use crate::status_report::{format_cluster_status, format_outages};

#[derive(clap::Subcommand)]
pub enum ClusterCommand {
    /// Form a cluster from the started nodes; needed once
    Init {
        #[command(flatten)]
        client: AdminClient,
    },
    /// Show every node and replica, and what each waits for
    Status {
        #[command(flatten)]
        client: AdminClient,
        /// Print JSON instead of tables
        #[arg(long)]
        json: bool,
    },
    /// Start to move every replica off a node
    Drain {
        #[command(flatten)]
        client: AdminClient,
        /// Name of the node
        name: String,
        /// End the drain, so that the node receives replicas again
        #[arg(long)]
        cancel: bool,
    },
    /// Stop the moves and read replicas that balance load; repairs and drains continue
    Pause {
        #[command(flatten)]
        client: AdminClient,
    },
    /// Resume balancing
    Resume {
        #[command(flatten)]
        client: AdminClient,
    },
    /// Change the number of replicas of each shard of a collection
    SetReplicas {
        #[command(flatten)]
        client: AdminClient,
        /// Name of the collection
        collection: String,
        /// Voting replicas
        #[arg(
            long,
            value_name = "COUNT",
            required_unless_present = "min_read_replicas"
        )]
        replication_factor: Option<u32>,
        /// Read replicas that exist even without load
        #[arg(long, value_name = "COUNT")]
        min_read_replicas: Option<u32>,
    },
    /// Remove a node that holds no replica
    Remove {
        #[command(flatten)]
        client: AdminClient,
        /// Name of the node
        name: String,
    },
    /// Let every waiting shard and the catalog continue after a power loss in which nodes were lost
    Recover {
        #[command(flatten)]
        client: AdminClient,
        /// Confirm that no running node's disk was restored, replaced or rolled back since its
        /// replicas last served; then no acknowledged write is lost
        #[arg(long)]
        no_disk_restored: bool,
        /// Confirm that no machine from which a disk was moved or copied starts its node again
        /// before a reboot
        #[arg(long)]
        no_former_machine_returns: bool,
    },
    /// Let replicas rejoin without a voter that is lost for good; may lose acknowledged writes
    ForceRejoin {
        #[command(flatten)]
        client: AdminClient,
        /// Collection whose replicas wait
        #[arg(long, required_unless_present = "catalog", value_parser = NonEmptyStringValueParser::new())]
        collection: Option<String>,
        /// Select the catalog instead of a collection
        #[arg(long, conflicts_with = "collection")]
        catalog: bool,
        /// Index of one shard [default: every shard]
        #[arg(long, requires = "collection")]
        shard: Option<u32>,
        /// Confirm that writes which only the lost voter holds may be discarded
        #[arg(long)]
        accept_data_loss: bool,
    },
}

pub async fn run_cluster_command(command: ClusterCommand) -> anyhow::Result<()> {
    let output = match command {
        ClusterCommand::Init { client } => init_cluster(&client).await?,
        ClusterCommand::Status { client, json } => {
            let result = client.send_request(Method::GET, &["cluster"], None).await?;
            if json {
                format!("{result:#}")
            } else {
                format_cluster_status(&serde_json::from_value(result)?)
            }
        }
        ClusterCommand::Drain {
            client,
            name,
            cancel,
        } => drain_node(&client, &name, cancel).await?,
        ClusterCommand::Pause { client } => {
            configure_placement(&client, json!({"paused": true})).await?;
            "Balancing is paused. Moves in progress finish.".to_owned()
        }
        ClusterCommand::Resume { client } => {
            configure_placement(&client, json!({"paused": false})).await?;
            "Balancing is resumed.".to_owned()
        }
        ClusterCommand::SetReplicas {
            client,
            collection,
            replication_factor,
            min_read_replicas,
        } => {
            let body = json!({
                "collection": collection,
                "replication_factor": replication_factor,
                "min_read_replicas": min_read_replicas,
            });
            configure_placement(&client, body).await?;
            format!("Changed collection {collection}. `raftvec cluster status` shows the moves.")
        }
        ClusterCommand::Remove { client, name } => {
            client
                .send_request(Method::DELETE, &["cluster", "nodes", &name], None)
                .await?;
            format!("Removed node {name}.")
        }
        ClusterCommand::Recover {
            client,
            no_disk_restored,
            no_former_machine_returns,
        } => recover_cluster(&client, no_disk_restored, no_former_machine_returns).await?,
        ClusterCommand::ForceRejoin {
            client,
            collection,
            catalog: _,
            shard,
            accept_data_loss,
        } => {
            let body = json!({
                "collection": collection.unwrap_or_default(),
                "shard_index": shard,
                "accept_data_loss": accept_data_loss,
            });
            let result = client
                .send_request(Method::POST, &["cluster", "force-rejoin"], Some(body))
                .await?;
            format!(
                "Replicas that stopped waiting: {}. A group resumes only if a majority of its voters \
                 runs; check `raftvec cluster status`.",
                result["replica_count"]
            )
        }
    };
    print_line(output)
}

async fn init_cluster(client: &AdminClient) -> anyhow::Result<String> {
    let result = client
        .send_request(Method::POST, &["cluster", "init"], None)
        .await?;
    let cluster_id = result["cluster_id"].as_str().unwrap_or_default();
    Ok(if result["already_initialized"] == true {
        format!("Cluster {cluster_id} was already initialized.")
    } else {
        format!("Initialized cluster {cluster_id}.")
    })
}

async fn configure_placement(client: &AdminClient, body: Value) -> anyhow::Result<Value> {
    client
        .send_request(Method::POST, &["cluster", "placement"], Some(body))
        .await
}

async fn recover_cluster(
    client: &AdminClient,
    no_disk_restored: bool,
    no_former_machine_returns: bool,
) -> anyhow::Result<String> {
    let mut body = json!({ "no_disk_restored": no_disk_restored });
    // Release 0.4.0 refuses the field.
    if no_former_machine_returns {
        body["no_former_machine_returns"] = true.into();
    }
    let result = client
        .send_request(Method::POST, &["cluster", "recover"], Some(body))
        .await?;
    let RecoverClusterResponse {
        replica_count,
        outages,
    } = serde_json::from_value(result)?;
    let report = format!(
        "Replicas that were waiting: {replica_count}.\n{}",
        format_outages(&outages).unwrap_or_else(|| "Every shard and the catalog serve.".to_owned())
    );
    anyhow::ensure!(!outages.iter().any(|outage| outage.needs_operator), report);
    Ok(report)
}

async fn drain_node(client: &AdminClient, name: &str, cancel: bool) -> anyhow::Result<String> {
    let path = ["cluster", "nodes", name, "drain"];
    let result = client
        .send_request(Method::POST, &path, Some(json!({ "cancel": cancel })))
        .await?;
    let state = if cancel {
        "is no longer draining"
    } else {
        "is draining"
    };
    Ok(format!(
        "Node {name} {state}. Replicas on it: {}.",
        result["remaining_replica_count"]
    ))
}
