//! Refuses the parts of a request that a node of an earlier release would ignore.

use crate::generation_change::Kind;
use crate::{
    CLUSTER_VERSION_4, CollectionSpec, ConditionalUpsert, Filter, Result, Upsert, Vector,
    check_cluster_version, read_request, write_request,
};

const MODEL_FEATURE: &str = "a model's name";

fn has_model<'a>(vectors: impl IntoIterator<Item = &'a Vector>) -> bool {
    vectors.into_iter().any(|vector| !vector.model.is_empty())
}

impl Filter {
    /// Refuses the filter if a node of `cluster_version` does not know one of its conditions.
    pub(super) fn check_cluster_version(&self, cluster_version: u32) -> Result<()> {
        use crate::filter::Kind::{MatchText, MinShould, Nested, ValuesCount};
        let feature = match self.kind {
            _ if cluster_version >= CLUSTER_VERSION_4 => return Ok(()),
            Some(MinShould(_)) => "min_should",
            Some(MatchText(_)) => "a match of text",
            Some(Nested(_)) => "nested",
            Some(ValuesCount(_)) => "values_count",
            _ => {
                return (self.get_operands().iter())
                    .try_for_each(|operand| operand.check_cluster_version(cluster_version));
            }
        };
        check_cluster_version(feature, CLUSTER_VERSION_4, cluster_version)
    }
}

impl read_request::Operation {
    /// Refuses the read if a node of `cluster_version` would answer another one.
    pub fn check_cluster_version(&self, cluster_version: u32) -> Result<()> {
        if let Some(filter) = self.find_filter() {
            filter.check_cluster_version(cluster_version)?;
        }
        let feature = match self {
            Self::Query(query) if query.comparison.is_some() => "a comparison with examples",
            Self::Facet(_) => "a facet",
            Self::OrderedScroll(_) => "order_by",
            Self::Query(query) if query.search_after.is_some() => "search_after",
            Self::Query(query) if has_model(&query.vector) => MODEL_FEATURE,
            Self::Query(query) if query.sparse_vector.is_some() => "a sparse vector",
            Self::Query(query) if !query.prefetch.is_empty() => "prefetch",
            Self::Query(query) if query.score_threshold.is_some() => "Query.score_threshold",
            _ => return Ok(()),
        };
        check_cluster_version(feature, CLUSTER_VERSION_4, cluster_version)
    }
}

impl write_request::Operation {
    /// Refuses a write that names a model, if a node of `cluster_version` would not check it.
    pub(super) fn check_model_version(&self, cluster_version: u32) -> Result<()> {
        let names_model = match self {
            _ if cluster_version >= CLUSTER_VERSION_4 => false,
            Self::Upsert(Upsert { items })
            | Self::ConditionalUpsert(ConditionalUpsert { items, .. }) => {
                has_model(items.iter().flat_map(|item| &item.vectors))
            }
            Self::UpdateVectors(update) => {
                has_model(update.items.iter().flat_map(|item| &item.vectors))
            }
            Self::Backfill(backfill) => {
                has_model(backfill.vectors.iter().flat_map(|entry| &entry.vector))
            }
            Self::ChangeGeneration(change) => {
                matches!(&change.kind, Some(Kind::Add(spec)) if !spec.model.is_empty())
            }
            _ => false,
        };
        match names_model {
            true => check_cluster_version(MODEL_FEATURE, CLUSTER_VERSION_4, cluster_version),
            false => Ok(()),
        }
    }
}

impl CollectionSpec {
    /// Refuses the spec if a node of `cluster_version` would ignore a part of it.
    pub fn check_cluster_version(&self, cluster_version: u32) -> Result<()> {
        self.find_version_4_feature().map_or(Ok(()), |feature| {
            check_cluster_version(feature, CLUSTER_VERSION_4, cluster_version)
        })
    }

    /// Returns a part of the spec that needs cluster version 4, if it has one.
    pub fn find_version_4_feature(&self) -> Option<&'static str> {
        let has_model = self.generations.iter().any(|spec| !spec.model.is_empty());
        (has_model.then_some(MODEL_FEATURE))
            .or(self.sparse_fields.first().map(|_| "a sparse field"))
    }
}
