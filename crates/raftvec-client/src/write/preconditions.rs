//! Checks that keep a write that some shards would refuse from applying on the others.
//!
//! Each shard repeats these checks when it applies its part. Only a concurrent change can still
//! make shards disagree, and the write is then reported as partly applied.

use std::collections::BTreeSet;
use std::time::Duration;

use raftvec_api::generation_change::Kind;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    ConditionalUpsert, Describe, Description, Error, GenerationSpec, GenerationStatus, ItemId,
    Result, UpdateVectors, Upsert, Vector, check_complete, check_generation_redundant,
};
use tokio::time::{Instant, sleep};

use crate::read::merge::merge_descriptions;
use crate::read::{describe_all_tenants, describe_shards};
use crate::routing::Route;
use crate::write::schema::schema_agreement::get_generation_change;

const SCHEMA_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Checks an operation that spans several shards.
pub(crate) async fn check_preconditions(route: &Route<'_>, operation: &Operation) -> Result<()> {
    if let Err(error) = route.collection.spec.check_sparse_vectors(operation) {
        // This fails if the cached spec belongs to a collection that has been replaced.
        Box::pin(fetch_description(route)).await?;
        return Err(error);
    }
    match operation {
        Operation::Upsert(Upsert { items })
        | Operation::ConditionalUpsert(ConditionalUpsert { items, .. }) => {
            let items = Vec::from_iter(items.iter().map(|item| (&item.id, &item.vectors[..])));
            match operation.is_replacement() {
                // A shard without any of the items would delete, although the others refuse them.
                true => check_items(route, &items, true).await,
                false => check_batch(route, &items, true).await,
            }
        }
        Operation::UpdateVectors(UpdateVectors { items, .. }) => {
            let items = Vec::from_iter(items.iter().map(|item| (&item.id, &item.vectors[..])));
            check_batch(route, &items, false).await
        }
        Operation::Backfill(backfill) => {
            let items = Vec::from_iter(
                backfill
                    .vectors
                    .iter()
                    .map(|entry| (&entry.id, entry.vector.as_slice())),
            );
            check_batch(route, &items, false).await
        }
        _ => match get_generation_change(operation) {
            Some(Kind::Activate(name)) => check_activation(&fetch_description(route).await?, name),
            _ => Ok(()),
        },
    }
}

/// Checks a change for all tenants, also on the shards that the router has yet to learn of.
/// Returns the names of the generations that an unforced drop relies on.
pub(crate) async fn check_change_for_all_tenants(
    route: &Route<'_>,
    operation: &Operation,
) -> Result<Vec<String>> {
    let Some(kind @ (Kind::Activate(name) | Kind::Drop(name) | Kind::ForceDrop(name))) =
        get_generation_change(operation)
    else {
        return Ok(Vec::new());
    };
    let is_drop = !matches!(kind, Kind::Activate(_));
    let mut parts = describe_all_tenants(
        route,
        Describe {
            list_tenants: is_drop,
        },
    )
    .await?;
    parts.retain(|part| !part.lacks_schema);
    if parts.len() == 1 {
        return Ok(Vec::new());
    }
    let merged = merge_descriptions(&parts);
    if !is_drop {
        return check_activation(&merged, name).map(|()| Vec::new());
    }
    parts
        .iter()
        .try_for_each(|part| check_inactive(part, name))?;
    if matches!(kind, Kind::ForceDrop(_)) {
        return Ok(Vec::new());
    }
    let mut required_names = BTreeSet::new();
    // A split tenant needs one generation that is complete on all its shards.
    for part in parts.iter().chain([&merged]) {
        required_names.extend(select_covering_generations(part, &parts[0], name)?);
    }
    Ok(required_names.into_iter().map(str::to_owned).collect())
}

fn check_activation(description: &Description, name: &str) -> Result<()> {
    let (_, status) = find_generation(&description.generations, name)?;
    check_complete(name, status.missing_count, description.item_count)
}

/// Waits while all shards of the route are added ones that have yet to switch to its layout.
pub(crate) async fn fetch_description(route: &Route<'_>) -> Result<Description> {
    loop {
        let parts = describe_shards(route, Describe::default()).await?;
        if !parts.iter().all(|part| part.lacks_schema) {
            return Ok(merge_descriptions(&parts));
        }
        if Instant::now() + SCHEMA_POLL_INTERVAL >= route.get_extended_deadline() {
            return Err(Error::unavailable("the tenant is switching shards"));
        }
        sleep(SCHEMA_POLL_INTERVAL).await;
    }
}

/// If all items have the same generations, models and dimensions, and values that fit every datatype, all
/// shards reach the same verdict, so the usual batch needs no extra round trip.
async fn check_batch(
    route: &Route<'_>,
    items: &[(&Option<ItemId>, &[Vector])],
    requires_active_generations: bool,
) -> Result<()> {
    fn get_shape(vector: &Vector) -> (&str, &str, usize) {
        (&vector.generation, &vector.model, vector.dimension())
    }
    if items
        .array_windows()
        .all(|[(_, left), (_, right)]| left.iter().map(get_shape).eq(right.iter().map(get_shape)))
        && (items.iter().flat_map(|(_, vectors)| *vectors))
            .all(|vector| vector.find_float16_overflow().is_none())
    {
        return Ok(());
    }
    check_items(route, items, requires_active_generations).await
}

async fn check_items(
    route: &Route<'_>,
    items: &[(&Option<ItemId>, &[Vector])],
    requires_active_generations: bool,
) -> Result<()> {
    let generations = fetch_description(route).await?.generations;
    items.iter().try_for_each(|&(id, vectors)| {
        check_vectors(&generations, vectors, requires_active_generations).map_err(|error| {
            error.add_context(format_args!("id {}", id.clone().unwrap_or_default()))
        })
    })
}

pub(crate) fn check_vectors(
    generations: &[GenerationStatus],
    vectors: &[Vector],
    requires_active_generations: bool,
) -> Result<()> {
    for (spec, _) in iter_generations(generations).filter(|(_, status)| status.has_unnamed_alias) {
        spec.check_alias_unambiguous(vectors)?;
    }
    for vector in vectors {
        let (spec, _) = find_generation(generations, &vector.generation)?;
        spec.check_model(vector)?;
        if vector.dimension() != spec.dimension as usize {
            return Err(Error::invalid_argument(format!(
                "vector dimension is {}; generation {:?} has dimension {}",
                vector.dimension(),
                spec.name,
                spec.dimension
            )));
        }
        spec.check_value_range(vector)?;
    }
    let is_omitted = |status: &GenerationStatus| {
        !vectors
            .iter()
            .any(|vector| status.has_name(&vector.generation))
    };
    match iter_generations(generations).find(|(_, status)| status.active && is_omitted(status)) {
        Some((spec, _)) if requires_active_generations => Err(Error::invalid_argument(format!(
            "the vector of active generation {:?} is missing",
            spec.name
        ))),
        _ => iter_generations(generations)
            .filter(|(_, status)| status.has_unnamed_alias)
            .try_for_each(|(spec, status)| spec.check_alias_active(vectors, status.active)),
    }
}

fn check_inactive(description: &Description, name: &str) -> Result<()> {
    let is_active =
        |generations| find_generation(generations, name).is_ok_and(|(_, status)| status.active);
    let detail = if is_active(&description.generations) {
        "; deactivate it".to_owned()
    } else if let Some(tenant) = description
        .tenants
        .iter()
        .find(|tenant| is_active(&tenant.generations))
    {
        match tenant.is_deleted {
            true => format!(
                " for deleted tenant {:?}; deactivate it for all tenants",
                tenant.name
            ),
            false => format!(" for tenant {:?}; deactivate it", tenant.name),
        }
    } else {
        return Ok(());
    };
    Err(Error::failed_precondition(format!(
        "generation {name:?} is active{detail} before dropping it"
    )))
}

/// Returns another complete generation for each tenant that has vectors in `name`, or an error.
/// A generation that `first_shard` lacks does not count, because its drop has begun.
fn select_covering_generations<'a>(
    description: &'a Description,
    first_shard: &Description,
    name: &str,
) -> Result<BTreeSet<&'a str>> {
    // The implicit tenant of a collection without tenants is not listed.
    let implicit_tenant = ("", description.item_count, &description.generations);
    let tenants = (description.tenants.iter())
        .map(|tenant| (&*tenant.name, tenant.item_count, &tenant.generations))
        .chain(description.tenants.is_empty().then_some(implicit_tenant));
    let mut names = BTreeSet::new();
    for (tenant, item_count, generations) in tenants {
        let mut candidates = Vec::from_iter(iter_generations(generations).filter(|(spec, _)| {
            spec.name == name || find_generation(&first_shard.generations, &spec.name).is_ok()
        }));
        let missing_counts =
            (candidates.iter()).map(|(spec, status)| (spec.name.as_str(), status.missing_count));
        check_generation_redundant(name, tenant, item_count, missing_counts)?;
        if find_generation(generations, name)
            .is_ok_and(|(_, status)| status.missing_count < item_count)
        {
            // An active generation is the least likely to be dropped concurrently.
            candidates.sort_by_key(|(_, status)| !status.active);
            let covering = (candidates.into_iter())
                .find(|(spec, status)| spec.name != name && status.missing_count == 0);
            names.extend(covering.map(|(spec, _)| spec.name.as_str()));
        }
    }
    Ok(names)
}

fn iter_generations(
    generations: &[GenerationStatus],
) -> impl Iterator<Item = (&GenerationSpec, &GenerationStatus)> {
    generations
        .iter()
        .filter_map(|status| Some((status.spec.as_ref()?, status)))
}

fn find_generation<'a>(
    generations: &'a [GenerationStatus],
    name: &str,
) -> Result<(&'a GenerationSpec, &'a GenerationStatus)> {
    iter_generations(generations)
        .find(|(_, status)| status.has_name(name))
        .ok_or_else(|| Error::not_found(format!("generation {name:?} does not exist")))
}
