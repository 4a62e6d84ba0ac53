//! Makes a change for all tenants leave one schema on all shards, or report that it has not.

use raftvec_api::generation_change::Kind;
use raftvec_api::write_request::Operation;
use raftvec_api::{
    Describe, Description, Error, ErrorCode, GenerationChange, GenerationSpec, Metric,
    PayloadIndexSpec, Result, SessionToken, TenantLayout, WriteResponse, payload_index_change,
};

use crate::read::{describe_all_tenants, describe_shards};
use crate::routing::Route;
use crate::write::preconditions::check_change_for_all_tenants;
use crate::write::{PartResults, Writer};

pub(crate) fn get_generation_change(operation: &Operation) -> Option<&Kind> {
    match operation {
        Operation::ChangeGeneration(change) => change.kind.as_ref(),
        _ => None,
    }
}

fn build_addition(spec: GenerationSpec) -> Operation {
    Operation::ChangeGeneration(GenerationChange {
        kind: Some(Kind::Add(spec)),
        ..Default::default()
    })
}

impl Writer<'_> {
    /// Applies a change to a generation's name on shard 0, whose log orders conflicting changes.
    /// Returns its result, if any, and the operation for the other shards or the reason to omit them.
    pub(crate) async fn order_on_first_shard(
        &self,
        operation: &Operation,
        required_generations: &[String],
    ) -> (PartResults, Result<Operation>) {
        let Some(kind @ (Kind::Add(_) | Kind::Rename(_) | Kind::Drop(_) | Kind::ForceDrop(_))) =
            get_generation_change(operation)
        else {
            return (Vec::new(), Ok(operation.clone()));
        };
        let first_operation = Operation::ChangeGeneration(GenerationChange {
            kind: Some(kind.clone()),
            required_generations: required_generations.to_vec(),
        });
        let result = self.write_shard(0, &first_operation).await;
        let other_operation = match (&result, kind) {
            (Err(error), _) => Err(error.clone()),
            (Ok(_), Kind::Add(spec)) => self.fetch_stored_spec(spec).await.map(build_addition),
            // Shard 0 ignores `required_generations` until its log reaches cluster version 3.
            (Ok(_), Kind::Drop(_)) if !required_generations.is_empty() => {
                let check = Box::pin(check_change_for_all_tenants(self.route, operation));
                check.await.map(|_| operation.clone())
            }
            (Ok(_), _) => Ok(operation.clone()),
        };
        (vec![(0, result)], other_operation)
    }

    /// Shard 0 accepts an addition that differs in `on_disk` as a repetition, and keeps its value.
    async fn fetch_stored_spec(&self, spec: &GenerationSpec) -> Result<GenerationSpec> {
        let route = self.route.with_layout(TenantLayout {
            shard_indexes: vec![0],
            ..TenantLayout::default()
        });
        let parts = describe_shards(&route, Describe::default()).await?;
        let mut specs = parts[0]
            .generations
            .iter()
            .filter_map(|status| status.spec.as_ref());
        Ok(GenerationSpec {
            on_disk: specs
                .find(|stored| stored.name == spec.name)
                .unwrap_or(spec)
                .on_disk,
            ..spec.clone()
        })
    }

    /// Sends the operation that [`Self::order_on_first_shard`] has returned to one shard.
    pub(crate) async fn write_schema_change(
        &self,
        shard_index: u32,
        operation: &Operation,
    ) -> Result<WriteResponse> {
        let result = self.write_shard(shard_index, operation).await;
        match (&result, get_generation_change(operation)) {
            (Err(error), Some(Kind::Drop(name) | Kind::ForceDrop(name)))
                if error.code() == ErrorCode::NotFound =>
            {
                self.drop_missing_generation(shard_index, name, operation)
                    .await
            }
            _ => result,
        }
    }

    /// Records `name`, which shard 0 has dropped, as dropped on a shard that its addition never
    /// reached. Names are never reused, so both steps may repeat and need no caller's id.
    async fn drop_missing_generation(
        &self,
        shard_index: u32,
        name: &str,
        operation: &Operation,
    ) -> Result<WriteResponse> {
        let writer = Writer {
            caller_write_id: None,
            ..*self
        };
        let addition = build_addition(GenerationSpec {
            name: name.to_owned(),
            dimension: 1,
            metric: Metric::Dot.into(),
            ..GenerationSpec::default()
        });
        let addition_result = writer.write_shard(shard_index, &addition).await;
        // The addition's error is irrelevant if a concurrent request has added or dropped the name.
        let result = writer.write_shard(shard_index, operation).await;
        result.map_err(|error| addition_result.err().unwrap_or(error))
    }
}

/// A part of the schema that opposite changes overwrite, in an order that may differ by shard.
#[derive(Clone, Copy)]
pub(super) enum Setting<'a> {
    Activation(&'a str),
    PayloadIndex(&'a str),
    TenantPolicy,
}

impl<'a> Setting<'a> {
    pub fn from_operation(operation: &'a Operation) -> Option<Self> {
        use payload_index_change::Kind::{Create, Drop};
        match operation {
            Operation::SetTenantPolicy(_) => Some(Self::TenantPolicy),
            Operation::ChangePayloadIndex(change) => {
                let (Create(PayloadIndexSpec { key, .. }) | Drop(key)) = change.kind.as_ref()?;
                Some(Self::PayloadIndex(key))
            }
            _ => match get_generation_change(operation)? {
                Kind::Activate(name) | Kind::Deactivate(name) => Some(Self::Activation(name)),
                _ => None,
            },
        }
    }

    fn has_different_values(self, parts: [&Description; 2]) -> bool {
        match self {
            Self::Activation(name) => {
                let values = parts.map(|part| part.default_activations.get(name));
                matches!(values, [Some(left), Some(right)] if left != right)
            }
            Self::PayloadIndex(key) => {
                let [left, right] =
                    parts.map(|part| part.payload_indexes.iter().find(|spec| spec.key == key));
                left != right
            }
            Self::TenantPolicy => parts[0].has_explicit_tenants != parts[1].has_explicit_tenants,
        }
    }
}

/// Returns whether the shard of `part` has another value of a setting than `operation` gives it.
fn has_other_value(part: &Description, operation: &Operation) -> bool {
    use payload_index_change::Kind::{Create, Drop};
    match operation {
        Operation::SetTenantPolicy(policy) => part.has_explicit_tenants != policy.is_explicit,
        Operation::ChangePayloadIndex(change) => match &change.kind {
            Some(Create(spec)) => !part.payload_indexes.contains(spec),
            Some(Drop(key)) => part.payload_indexes.iter().any(|spec| spec.key == *key),
            None => false,
        },
        _ => match get_generation_change(operation) {
            Some(Kind::Activate(name)) => part.default_activations.get(name) == Some(&false),
            Some(Kind::Deactivate(name)) => part.default_activations.get(name) == Some(&true),
            _ => false,
        },
    }
}

/// Returns whether the overridden shards of `lost_results` must not apply `operation`, for which
/// the other shards have returned the successful `results`. Fails if either choice may be wrong.
pub(super) async fn should_skip_overridden_shards(
    route: &Route<'_>,
    operation: &Operation,
    results: &PartResults,
    lost_results: &PartResults,
) -> Result<bool> {
    let mut parts = describe_all_tenants(route, Describe::default()).await?;
    parts.retain(|part| !part.lacks_schema);
    // A later change has superseded it.
    if parts.iter().all(|part| has_other_value(part, operation)) {
        return Ok(true);
    }
    // Only an activation also overwrites values that tenants may have set since the override.
    let Some(Setting::Activation(name)) = Setting::from_operation(operation) else {
        return Ok(false);
    };
    let responses = || results.iter().flat_map(|(_, result)| result);
    // The earliest result dates the first attempt. A shard that was added after an override lacks its epoch.
    let initial_shard_count = route.collection.spec.shard_count.max(1);
    let first_attempt_epoch = (results.iter())
        .filter(|(index, _)| *index < initial_shard_count)
        .filter_map(|(_, result)| Some(result.as_ref().ok()?.override_epoch))
        .min()
        .unwrap_or(0);
    let is_later_override = |(_, result): &(u32, Result<WriteResponse>)| {
        (result.as_ref()).is_err_and(|error| first_attempt_epoch < error.layout_epoch)
    };
    if !lost_results.iter().any(is_later_override) {
        return Ok(false);
    }
    // The recovery of the schema has repeated it only if that changed the shard's default.
    if lost_results.iter().all(is_later_override)
        && responses().all(|response| response.has_changed_default)
        && !parts.iter().any(|part| has_other_value(part, operation))
    {
        let lost_route = route.with_layout(TenantLayout {
            shard_indexes: lost_results.iter().map(|(index, _)| *index).collect(),
            ..TenantLayout::default()
        });
        let has_repeated = |part: &Description| {
            part.repeated_activation_epochs.get(name) > Some(&first_attempt_epoch)
        };
        let lost_parts = describe_shards(&lost_route, Describe::default()).await?;
        if lost_parts.iter().all(has_repeated) {
            return Ok(true);
        }
    }
    Err(Error::failed_precondition(format!(
        "this change of generation {name:?} precedes force-rejoin, and a retry could undo tenants' \
         later changes; to apply it to all tenants, use a new Idempotency-Key or write id"
    )))
}

/// Fails with `OUTCOME_UNKNOWN` unless the shards agree on the setting that `operation` has changed
/// on all of them. Of two concurrent changes, the later to finish sees the final state.
pub(crate) async fn check_agreement(
    route: &Route<'_>,
    operation: &Operation,
    response: &WriteResponse,
) -> Result<()> {
    let token = response
        .token
        .as_ref()
        .filter(|token| token.positions.len() > 1);
    let (Some(setting), Some(token)) = (Setting::from_operation(operation), token) else {
        return Ok(());
    };
    let read_error = match describe_all_tenants(route, Describe::default()).await {
        Ok(mut parts) => {
            parts.retain(|part| !part.lacks_schema);
            let has_conflict = |left| {
                parts
                    .iter()
                    .any(|right| setting.has_different_values([left, right]))
            };
            if !parts.iter().any(has_conflict) {
                return Ok(());
            }
            None
        }
        Err(error) => Some(error),
    };
    Err(Error {
        unfinished_shard_indexes: token.positions.keys().copied().collect(),
        ..create_disagreement_error(read_error, token)
    })
}

/// Returns the error of a change after which the shards differ, or `read_error` hides whether they do.
pub(crate) fn create_disagreement_error(read_error: Option<Error>, token: &SessionToken) -> Error {
    let problem = match read_error {
        None => "an opposite change has overwritten it on some; send the intended change again, \
                 with a new Idempotency-Key or write id if it had one"
            .to_owned(),
        Some(error) => format!("they could not be compared: {error}"),
    };
    Error::outcome_unknown(format!("the change applied on all shards, but {problem}"))
        .add_token(token)
}
