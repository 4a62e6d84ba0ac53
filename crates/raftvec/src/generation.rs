//! `raftvec generation`: the steps of a migration to a new embedding model.

use anyhow::Result;
use raftvec_api::generation_change::Kind;
use raftvec_api::{Datatype, Describe, Description, GenerationSpec, GenerationStatus, Metric};
use raftvec_client::Session;
use serde::Serialize;

use crate::admin_client::AdminClient;
use crate::output::{format_table, print_line};

#[derive(clap::Subcommand)]
pub enum GenerationCommand {
    /// Add an inactive generation, which writes may carry from now on
    Add {
        #[command(flatten)]
        target: NamedGeneration,
        /// Number of values in a vector
        #[arg(long)]
        dimension: u32,
        /// How vectors are compared
        #[arg(long, ignore_case = true)]
        metric: MetricName,
        /// Name of the embedding model; requests that name another one are refused
        #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
        model: Option<String>,
        /// Store the values as float16, which halves their size
        #[arg(long)]
        float16: bool,
        /// Keep the original vectors out of memory even if they fit
        #[arg(long)]
        on_disk: bool,
    },
    /// Show how many items each generation covers, in total and for each tenant
    Status {
        #[command(flatten)]
        target: CollectionTarget,
        #[command(flatten)]
        scope: TenantScope,
        /// Print JSON instead of a table
        #[arg(long)]
        json: bool,
    },
    /// Require the generation in every upsert; it must cover all items
    Activate {
        #[command(flatten)]
        target: NamedGeneration,
        #[command(flatten)]
        scope: TenantScope,
    },
    /// Let upserts omit the generation; it answers no query once an item lacks it
    Deactivate {
        #[command(flatten)]
        target: NamedGeneration,
        #[command(flatten)]
        scope: TenantScope,
    },
    /// Give the unnamed generation a name, which it needs before another is added; clients that send no name still reach it
    Rename(NamedGeneration),
    /// Delete the vectors of an inactive generation; its name cannot be used again
    Drop {
        #[command(flatten)]
        target: NamedGeneration,
        /// Drop it even if no other generation covers all items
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

#[derive(clap::Args)]
pub struct NamedGeneration {
    #[command(flatten)]
    collection: CollectionTarget,
    /// Name of the generation
    name: String,
}

#[derive(Default, clap::Args)]
pub struct TenantScope {
    /// Select one tenant [default: all tenants]
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    tenant: Option<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum MetricName {
    Cosine,
    Dot,
    #[value(alias = "euclid")]
    Euclidean,
}

impl From<MetricName> for Metric {
    fn from(name: MetricName) -> Self {
        match name {
            MetricName::Cosine => Self::Cosine,
            MetricName::Dot => Self::Dot,
            MetricName::Euclidean => Self::Euclidean,
        }
    }
}

pub async fn run_generation_command(command: GenerationCommand) -> Result<()> {
    let all_tenants = TenantScope::default();
    match command {
        GenerationCommand::Add {
            target,
            dimension,
            metric,
            model,
            float16,
            on_disk,
        } => {
            let datatype = if float16 {
                Datatype::Float16
            } else {
                Datatype::Float32
            };
            let metric = Metric::from(metric).into();
            let build_change = |name| {
                Kind::Add(GenerationSpec {
                    name,
                    dimension,
                    metric,
                    on_disk,
                    datatype: datatype.into(),
                    model: model.unwrap_or_default(),
                })
            };
            target
                .apply_change(all_tenants, build_change, "Added")
                .await
        }
        GenerationCommand::Status {
            target,
            scope,
            json,
        } => print_status(&target, &scope, json).await,
        GenerationCommand::Activate { target, scope } => {
            target
                .apply_change(scope, Kind::Activate, "Activated")
                .await
        }
        GenerationCommand::Deactivate { target, scope } => {
            target
                .apply_change(scope, Kind::Deactivate, "Deactivated")
                .await
        }
        GenerationCommand::Rename(target) => {
            target
                .apply_change(all_tenants, Kind::Rename, "Named")
                .await
        }
        GenerationCommand::Drop {
            target,
            accept_data_loss,
        } => {
            let build_change = if accept_data_loss {
                Kind::ForceDrop
            } else {
                Kind::Drop
            };
            target
                .apply_change(all_tenants, build_change, "Dropped")
                .await
        }
    }
}

impl CollectionTarget {
    async fn open_session(&self, scope: &TenantScope) -> Result<Session> {
        let client = self.client.connect_grpc().await?.client;
        let tenant = scope.tenant.clone().unwrap_or_default();
        Ok(client.open_session(&self.collection).with_tenant(tenant))
    }

    async fn fetch_coverage(&self, scope: &TenantScope) -> Result<Vec<Coverage>> {
        let session = self.open_session(scope).await?;
        let mut description = session.describe(Describe { list_tenants: true }).await?;
        if let Some(tenant) = &scope.tenant {
            description.check_tenant_listed(tenant)?;
            description.tenants.clear();
        }
        Ok(list_coverage(scope, description))
    }
}

impl NamedGeneration {
    async fn apply_change(
        self,
        scope: TenantScope,
        build_change: impl FnOnce(String) -> Kind,
        verb: &str,
    ) -> Result<()> {
        let session = self.collection.open_session(&scope).await?;
        session
            .change_generation(build_change(self.name.clone()))
            .await?;
        let message = format!("{verb} generation {:?}", self.name);
        let Some(tenant) = scope.tenant else {
            return print_line(format!("{message}."));
        };
        let item_count = session.count(None).await?;
        print_line(format!(
            "{message} for tenant {tenant:?}, which has {item_count} items."
        ))
    }
}

/// The state of one generation for one tenant, or for the whole collection if `tenant` is `None`.
#[derive(Serialize)]
struct Coverage {
    tenant: Option<String>,
    generation: String,
    #[serde(skip_serializing_if = "String::is_empty")]
    model: String,
    dimension: u32,
    metric: String,
    active: bool,
    item_count: u64,
    missing_count: u64,
}

async fn print_status(target: &CollectionTarget, scope: &TenantScope, json: bool) -> Result<()> {
    let rows = target.fetch_coverage(scope).await?;
    if json {
        return print_line(serde_json::to_string_pretty(&rows)?);
    }
    let header = [
        "TENANT",
        "GENERATION",
        "DIMENSION",
        "METRIC",
        "STATE",
        "ITEMS",
        "MISSING",
        "COVERAGE",
    ];
    print_line(format_table(
        header,
        rows.into_iter().map(Coverage::into_cells),
    ))
}

fn list_coverage(scope: &TenantScope, description: Description) -> Vec<Coverage> {
    let total = (
        scope.tenant.clone(),
        description.item_count,
        description.generations,
    );
    let tenants = description
        .tenants
        .into_iter()
        .map(|tenant| (Some(tenant.name), tenant.item_count, tenant.generations));
    std::iter::once(total)
        .chain(tenants)
        .flat_map(|(tenant, item_count, generations)| {
            let generations = generations.into_iter();
            generations.map(move |status| Coverage::new(tenant.clone(), item_count, status))
        })
        .collect()
}

impl Coverage {
    fn new(tenant: Option<String>, item_count: u64, status: GenerationStatus) -> Self {
        let spec = status.spec.unwrap_or_default();
        Self {
            tenant,
            metric: format!("{:?}", spec.metric()).to_lowercase(),
            generation: spec.name,
            model: spec.model,
            dimension: spec.dimension,
            active: status.active,
            item_count,
            missing_count: status.missing_count,
        }
    }

    fn into_cells(self) -> [String; 8] {
        // Rounding down keeps an incomplete generation below 100%.
        let permille = 1_000 - (self.missing_count * 1_000).div_ceil(self.item_count.max(1));
        let generation = Some(self.generation).filter(|name| !name.is_empty());
        let mut generation = generation.unwrap_or_else(|| "(unnamed)".to_owned());
        if !self.model.is_empty() {
            generation += &format!(" ({})", self.model);
        }
        [
            self.tenant.unwrap_or_else(|| "(all)".to_owned()),
            generation,
            self.dimension.to_string(),
            self.metric,
            if self.active { "active" } else { "inactive" }.to_owned(),
            self.item_count.to_string(),
            self.missing_count.to_string(),
            format!("{}.{}%", permille / 10, permille % 10),
        ]
    }
}
