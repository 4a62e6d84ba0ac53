//! The rules that follow from how a generation stores its vectors.

use crate::{CollectionSpec, Datatype, Error, GenerationSpec, Metric, Result, Vector};

/// The greatest finite float16.
const MAX_FLOAT16: f32 = 65_504.0;

impl crate::GenerationStatus {
    /// Returns whether `name` is the generation's name or its alias.
    pub fn has_name(&self, name: &str) -> bool {
        self.spec.as_ref().is_some_and(|spec| spec.name == name)
            || name.is_empty() && self.has_unnamed_alias
    }
}

impl Vector {
    /// Returns the index and the value of the first component outside the range of float16.
    pub fn find_float16_overflow(&self) -> Option<(usize, f32)> {
        self.iter_floats()
            .enumerate()
            .find(|(_, value)| value.abs() > MAX_FLOAT16)
    }
}

impl GenerationSpec {
    /// Refuses two vectors for this generation, whose alias is the empty name.
    pub fn check_alias_unambiguous(&self, vectors: &[Vector]) -> Result<()> {
        let has_name = |name: &str| vectors.iter().any(|vector| vector.generation == name);
        if !(has_name("") && has_name(&self.name)) {
            return Ok(());
        }
        Err(Error::invalid_argument(format!(
            "the unnamed vector is an alias of generation {:?}; send only one of them",
            self.name
        )))
    }

    /// Refuses a query or an item that names no generation, once this one, whose alias is the empty
    /// name, has been deactivated. Its client may have switched to a later model.
    pub fn check_alias_active(&self, vectors: &[Vector], is_active: bool) -> Result<()> {
        if is_active || !matches!(vectors, [vector] if vector.generation.is_empty()) {
            return Ok(());
        }
        Err(Error::failed_precondition(format!(
            "the unnamed vector is an alias of generation {:?}, which has been deactivated; name the \
             vector's generation",
            self.name
        )))
    }

    /// Refuses a vector that names a model, unless the generation has recorded that one.
    pub fn check_model(&self, vector: &Vector) -> Result<()> {
        if vector.model.is_empty() || vector.model == self.model {
            return Ok(());
        }
        let recorded = match self.model.as_str() {
            "" => "no recorded model".to_owned(),
            model => format!("model {model:?}"),
        };
        Err(Error::invalid_argument(format!(
            "vector has model {:?}, but generation {:?} has {recorded}",
            vector.model, self.name
        )))
    }

    /// Returns the size of one stored vector.
    pub fn get_vector_bytes(&self) -> usize {
        let value_bytes = match self.datatype() {
            Datatype::Float32 => 4,
            Datatype::Float16 => 2,
        };
        self.dimension as usize * value_bytes
    }

    /// Refuses a vector that the datatype cannot hold. A normalized one always fits.
    pub fn check_value_range(&self, vector: &Vector) -> Result<()> {
        if self.datatype() == Datatype::Float32 || self.metric() == Metric::Cosine {
            return Ok(());
        }
        let Some((index, value)) = vector.find_float16_overflow() else {
            return Ok(());
        };
        Err(Error::invalid_argument(format!(
            "vector[{index}] is {value}, but generation {:?} stores float16, whose limit is {MAX_FLOAT16}",
            self.name
        )))
    }

    /// Returns whether the two differ at most in `on_disk`. Release 0.1.0 did not store that, so a
    /// repeated creation must not fail because of it.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        let on_disk = other.on_disk;
        Self {
            on_disk,
            ..self.clone()
        } == *other
    }

    /// Returns whether release 0.1.0 cannot represent the spec.
    pub fn has_storage_options(&self) -> bool {
        self.on_disk || self.datatype() != Datatype::Float32
    }
}

impl CollectionSpec {
    /// The HTTP header and the gRPC metadata key with which a creation returns its warning.
    pub const WARNING_HEADER: &str = "x-raftvec-warning";

    /// Returns a warning if `replication_factor` is so low that a shard survives no failure.
    pub fn get_redundancy_warning(&self) -> Option<&'static str> {
        match self.replication_factor {
            1 => Some(
                "replication_factor 1 keeps no second copy, so a lost, restored or corrupt disk \
                 loses acknowledged writes; use 3 or more",
            ),
            2 => Some(
                "replication_factor 2 needs both replicas for a majority, so a shard stops while \
                 either node is down; use 3 or more",
            ),
            _ => None,
        }
    }

    /// Like [`GenerationSpec::is_equivalent`].
    pub fn is_equivalent(&self, other: &Self) -> bool {
        let mut adjusted = self.clone();
        adjusted.item_version_offset = other.item_version_offset;
        for (spec, other_spec) in adjusted.generations.iter_mut().zip(&other.generations) {
            spec.on_disk = other_spec.on_disk;
        }
        adjusted == *other
    }
}
