//! `raftvec quarantine`: the commands for tenants whose shards disagree after `force-rejoin`.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::builder::NonEmptyStringValueParser;
use raftvec_api::{ClusterStatus, Collection, PartitionKind, require_field};
use raftvec_bulk::{Partition, export_partitions};
use raftvec_client::{Client, ShardCaller};
use raftvec_server::{Quarantine, QuarantinedTenant, TenantCopy};
use serde_json::json;

use crate::admin_client::{AdminClient, find_collection};
use crate::output::{format_table, print_line};

#[derive(clap::Subcommand)]
pub enum QuarantineCommand {
    /// Show the copies of each quarantined tenant
    List {
        #[command(flatten)]
        target: CollectionTarget,
        /// Print JSON instead of a table
        #[arg(long)]
        json: bool,
    },
    /// Write the items of one copy to a file that `raftvec import` reads
    Export {
        #[command(flatten)]
        target: CollectionTarget,
        /// A new JSON Lines file
        file: PathBuf,
        /// Name of the tenant, if the collection has tenants
        #[arg(long, value_parser = NonEmptyStringValueParser::new())]
        tenant: Option<String>,
        /// The copy's id in `raftvec quarantine list`
        #[arg(long)]
        copy: String,
    },
    /// Serve a tenant from one copy, and delete its other copies
    Keep {
        #[command(flatten)]
        target: CollectionTarget,
        /// Name of the tenant, if the collection has tenants
        #[arg(long, value_parser = NonEmptyStringValueParser::new())]
        tenant: Option<String>,
        /// The copy's id in `raftvec quarantine list`
        #[arg(long, required_unless_present = "only_copies")]
        copy: Option<String>,
        /// Select every tenant that has only one copy, which deletes nothing
        #[arg(long, conflicts_with_all = ["tenant", "copy", "accept_data_loss"])]
        only_copies: bool,
        /// Confirm that the items of the other copies may be deleted
        #[arg(long)]
        accept_data_loss: bool,
    },
}

#[derive(clap::Args)]
pub struct CollectionTarget {
    /// Name of the collection
    collection: String,
    #[command(flatten)]
    client: AdminClient,
}

struct OpenCollection {
    client: Client,
    collection: Collection,
    quarantine: Quarantine<'static>,
}

impl CollectionTarget {
    async fn open(&self) -> Result<OpenCollection> {
        let client = self.client.connect_grpc().await?.client;
        let collection = find_collection(&client, &self.collection).await?;
        let quarantine = Quarantine::open(&client, &collection).await?;
        Ok(OpenCollection {
            client,
            collection,
            quarantine,
        })
    }
}

impl OpenCollection {
    async fn find_copy(
        &self,
        name: Option<&str>,
        id: &str,
    ) -> Result<(QuarantinedTenant, TenantCopy)> {
        let spec = require_field("spec", self.collection.spec.as_ref())?;
        let subject = match (name, spec.multi_tenant) {
            (Some(name), true) => format!("tenant {name:?}"),
            (None, false) => format!("collection {:?}", spec.name),
            (Some(name), false) => {
                bail!(
                    "--tenant is {name:?}, but collection {:?} has no tenants",
                    spec.name
                )
            }
            (None, true) => bail!(
                "--tenant is missing, but collection {:?} has tenants",
                spec.name
            ),
        };
        let tenants = self.quarantine.list_tenants(Some(name.unwrap_or_default()));
        let tenant =
            (tenants.await?.pop()).with_context(|| format!("{subject} is not quarantined"))?;
        let ids = Vec::from_iter(tenant.copies.iter().map(TenantCopy::compute_id));
        let index = (ids.iter().position(|known| known == id))
            .with_context(|| format!("--copy is {id:?}, but {subject} has the copies {ids:?}"))?;
        let copy = tenant.copies[index].clone();
        Ok((tenant, copy))
    }

    async fn export_copy(&self, tenant: Option<&str>, id: &str, file: PathBuf) -> Result<String> {
        let (tenant, copy) = self.find_copy(tenant, id).await?;
        let name = &require_field("spec", self.collection.spec.as_ref())?.name;
        let caller =
            ShardCaller::new(&self.client, name, &self.collection.uuid, &tenant.name).await?;
        let partitions = Vec::from_iter(copy.parts.iter().map(|part| Partition {
            shard_index: part.shard_index,
            is_staged: part.kind == PartitionKind::Staged,
            item_count: part.item_count,
        }));
        // Dropping the export removes its temporary file.
        tokio::select! {
            result = export_partitions(&caller, &tenant.name, &partitions, &file) => result?,
            () = crate::serve::listen_for_shutdown()? => bail!("the export was interrupted"),
        }
        Ok(format!("Exported {} rows.", copy.get_item_count()))
    }

    async fn keep_copy(
        &self,
        tenant: Option<&str>,
        id: &str,
        accepts_data_loss: bool,
    ) -> Result<String> {
        let (tenant, copy) = self.find_copy(tenant, id).await?;
        let mut other_copies = tenant.copies.iter();
        if let Some(other) = other_copies.find(|other| !copy.contains_parts(&other.parts)) {
            ensure!(
                accepts_data_loss,
                "this deletes items of copy {}; export the other copies first, and then pass \
                 --accept-data-loss",
                other.compute_id()
            );
        }
        let message = format!(
            "The quarantine has ended. {} items are on shards {:?}.",
            copy.get_item_count(),
            copy.layout.shard_indexes
        );
        self.quarantine.keep_copies(&[(tenant.name, copy)]).await?;
        Ok(message)
    }

    async fn keep_only_copies(&self) -> Result<String> {
        let tenants = self.quarantine.list_tenants(None).await?;
        let tenant_count = tenants.len();
        let only_tenants = tenants
            .into_iter()
            .filter(|tenant| tenant.copies.len() == 1);
        let choices =
            Vec::from_iter(only_tenants.map(|mut tenant| (tenant.name, tenant.copies.remove(0))));
        self.quarantine.keep_copies(&choices).await?;
        Ok(format!(
            "Released {} tenants. {} with several copies remain.",
            choices.len(),
            tenant_count - choices.len()
        ))
    }
}

pub async fn run_quarantine_command(command: QuarantineCommand) -> Result<()> {
    print_line(match command {
        QuarantineCommand::List { target, json } => {
            let tenants = target.open().await?.quarantine.list_tenants(None).await?;
            match json {
                true => format_json(&tenants)?,
                false => format_copies(&tenants),
            }
        }
        QuarantineCommand::Export {
            target,
            file,
            tenant,
            copy,
        } => {
            (target
                .open()
                .await?
                .export_copy(tenant.as_deref(), &copy, file))
            .await?
        }
        QuarantineCommand::Keep {
            target,
            tenant,
            copy,
            only_copies: _,
            accept_data_loss,
        } => {
            let collection = target.open().await?;
            match copy {
                Some(id) => {
                    collection
                        .keep_copy(tenant.as_deref(), &id, accept_data_loss)
                        .await?
                }
                None => collection.keep_only_copies().await?,
            }
        }
    })
}

fn get_origin(copy_index: usize, copy: &TenantCopy) -> &'static str {
    match (copy.has_served, copy_index, copy.layout.version) {
        (true, 0, _) => "newest layout",
        (true, ..) => "earlier layout",
        (false, _, 0) => "lost layout",
        (false, ..) => "unfinished move",
    }
}

fn format_copies(tenants: &[QuarantinedTenant]) -> String {
    if tenants.is_empty() {
        return "No tenant is quarantined.".to_owned();
    }
    let rows = tenants.iter().flat_map(|tenant| {
        tenant.copies.iter().enumerate().map(|(index, copy)| {
            let shards = copy.layout.shard_indexes.iter().map(|&shard_index| {
                let part = copy
                    .parts
                    .iter()
                    .find(|part| part.shard_index == shard_index);
                format!("{shard_index}: {}", part.map_or(0, |part| part.item_count))
            });
            [
                tenant.name.clone(),
                copy.compute_id(),
                get_origin(index, copy).to_owned(),
                copy.get_item_count().to_string(),
                Vec::from_iter(shards).join(", "),
            ]
        })
    });
    format_table(
        ["TENANT", "COPY", "ORIGIN", "ITEMS", "ITEMS BY SHARD"],
        rows,
    )
}

fn format_json(tenants: &[QuarantinedTenant]) -> Result<String> {
    let tenants = tenants.iter().map(|tenant| {
        let copies = tenant.copies.iter().enumerate().map(|(index, copy)| {
            json!({
                "id": copy.compute_id(),
                "origin": get_origin(index, copy),
                "item_count": copy.get_item_count(),
                "shard_indexes": copy.layout.shard_indexes,
            })
        });
        json!({"tenant": tenant.name, "reason": tenant.reason, "copies": Vec::from_iter(copies)})
    });
    Ok(serde_json::to_string_pretty(&Vec::from_iter(tenants))?)
}

/// Returns a table of the quarantined tenants that the shards' leaders report, if there are any.
pub fn format_quarantined_tenants(status: &ClusterStatus) -> Option<String> {
    let replicas = status.nodes.iter().flat_map(|node| &node.replicas);
    let leaders = replicas.filter(|replica| replica.is_leader);
    let rows = BTreeSet::from_iter(leaders.flat_map(|replica| {
        (replica.quarantined_tenants.iter())
            .map(|(name, reason)| [replica.collection.clone(), name.clone(), reason.clone()])
    }));
    rows.first()?;
    Some(format!(
        "{}\nThese are refused until you keep one copy of each. Run `raftvec quarantine list COLLECTION`.",
        format_table(["QUARANTINED IN", "TENANT", "REASON"], rows.into_iter())
    ))
}
