//! The role and tenant scope that each action requires.

use std::collections::BTreeSet;
use std::num::NonZeroU32;

use raftvec_api::generation_change::Kind;
use raftvec_api::write_request::Operation;
use raftvec_api::{Error, ErrorCode, GenerationChange, Result};
use serde::Deserialize;

/// What a request asks for. An empty tenant means all tenants, or a collection without tenants.
#[derive(Clone, Copy)]
pub enum Action<'a> {
    /// Lists collections, their specifications and their placement, as a router must.
    ReadTopology,
    /// Reads status or metrics, which sum over all tenants.
    Monitor,
    /// Changes collections or nodes.
    Administer,
    /// Reads the items or coverage of a tenant.
    Read(&'a str),
    /// Sends an operation for a tenant.
    Write(&'a str, &'a Operation),
}

/// Each role includes the earlier ones.
#[derive(Clone, Copy, Deserialize, PartialEq, PartialOrd)]
#[serde(rename_all = "kebab-case")]
enum Role {
    ReadOnly,
    ReadWrite,
    Admin,
}

impl Role {
    fn as_name(self) -> &'static str {
        match self {
            Self::ReadOnly => "read-only",
            Self::ReadWrite => "read-write",
            Self::Admin => "admin",
        }
    }
}

const ALL_TENANTS: &str = "";

impl<'a> Action<'a> {
    /// Returns the lowest role that may take the action, and the tenant that it affects, if any.
    fn get_requirements(self) -> (Role, Option<&'a str>) {
        match self {
            Self::ReadTopology => (Role::ReadOnly, None),
            Self::Monitor => (Role::ReadOnly, Some(ALL_TENANTS)),
            Self::Read(tenant) => (Role::ReadOnly, Some(tenant)),
            Self::Write(
                tenant,
                Operation::Upsert(_)
                | Operation::ConditionalUpsert(_)
                | Operation::UpdateVectors(_)
                | Operation::EditPayload(_)
                | Operation::Delete(_)
                | Operation::DeleteByFilter(_)
                | Operation::Backfill(_)
                | Operation::RecordRefusal(_)
                | Operation::FenceSequences(_)
                | Operation::FetchResult(_)
                | Operation::CreateTenant(_)
                | Operation::MergeDeletedTenant(_)
                | Operation::DeleteTenant(_),
            ) => (Role::ReadWrite, Some(tenant)),
            Self::Write(
                tenant,
                Operation::DeclareTenant(raftvec_api::DeclareTenant {
                    deleted_layout_version: None,
                    ..
                })
                | Operation::ChangeGeneration(GenerationChange {
                    kind: Some(Kind::Activate(_) | Kind::Deactivate(_)),
                    ..
                }),
            ) => (Role::Admin, Some(tenant)),
            // The other operations change the collection's schema, whatever tenant they name.
            Self::Write(..) | Self::Administer => (Role::Admin, Some(ALL_TENANTS)),
        }
    }
}

/// The JSON object after a key in the key file.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Permissions {
    role: Role,
    /// Absent for a key that covers all tenants. Null is refused, because a template whose
    /// variable is unset must not produce such a key.
    #[serde(default, deserialize_with = "deserialize_tenants")]
    pub tenants: Option<BTreeSet<String>>,
    pub max_requests_per_s: Option<NonZeroU32>,
}

fn deserialize_tenants<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<BTreeSet<String>>, D::Error> {
    let tenants = BTreeSet::<String>::deserialize(deserializer)?;
    if tenants.is_empty() || tenants.contains(ALL_TENANTS) {
        return Err(serde::de::Error::custom(
            "tenants must list one or more non-empty names",
        ));
    }
    Ok(Some(tenants))
}

impl Permissions {
    pub const UNRESTRICTED: Self = Self {
        role: Role::Admin,
        tenants: None,
        max_requests_per_s: None,
    };

    /// The verdict depends on no stored data, so a refusal reveals nothing about other tenants.
    pub fn check_action(&self, action: Action) -> Result<()> {
        let (required_role, tenant) = action.get_requirements();
        let message = match (&self.tenants, tenant) {
            _ if self.role < required_role => format!(
                "the request needs role {}, but the API key has role {}",
                required_role.as_name(),
                self.role.as_name()
            ),
            (Some(_), Some(ALL_TENANTS)) => {
                "the request is not limited to one tenant, but the API key is limited to tenants"
                    .to_owned()
            }
            (Some(tenants), Some(tenant)) if !tenants.contains(tenant) => {
                format!("the API key does not cover tenant {tenant:?}")
            }
            _ => return Ok(()),
        };
        Err(Error::new(ErrorCode::PermissionDenied, message))
    }
}
