//! A sequence with each kind of schema change and tenant deletion, and the state that it produces.

use std::collections::BTreeMap;
use std::ops::Range;

use raftvec_api::payload_index_change::Kind as IndexChange;

use super::*;

pub struct KeyedWrite {
    pub tenant: &'static str,
    pub operation: Operation,
    pub id: WriteId,
}

pub fn list_writes() -> Vec<KeyedWrite> {
    let mut last_value = 0.0;
    let mut upsert_items = |ids: Range<u64>, generations: &[&str]| {
        let items = ids.map(|id| Item {
            id: Some(id.into()),
            vectors: Vec::from_iter(generations.iter().map(|&name| {
                last_value += 1.0;
                Vector::new(name, &[last_value])
            })),
            payload: format!(r#"{{"value":{last_value}}}"#).into(),
            version: 0,
            sparse_vectors: Vec::new(),
        });
        (
            TENANT,
            Operation::Upsert(Upsert {
                items: items.collect(),
            }),
        )
    };
    let change_index = |kind| {
        Operation::ChangePayloadIndex(PayloadIndexChange {
            kind: Some(kind),
            expects_strict_keys: false,
        })
    };
    let mut index_spec = PayloadIndexSpec {
        key: "value".into(),
        ..PayloadIndexSpec::default()
    };
    index_spec.set_field_type(PayloadFieldType::Integer);
    let writes = [
        upsert_items(0..8, &[""]),
        ("", change_generation(Change::Rename("v1".into()))),
        ("", change_generation(Change::Add(create_spec("v2")))),
        upsert_items(0..8, &["v1", "v2"]),
        (TENANT, change_generation(Change::Activate("v2".into()))),
        (TENANT, change_generation(Change::Deactivate("v2".into()))),
        ("", change_generation(Change::Activate("v2".into()))),
        ("", change_generation(Change::Deactivate("v1".into()))),
        ("", change_generation(Change::Drop("v1".into()))),
        ("", change_generation(Change::Add(create_spec("v3")))),
        upsert_items(4..10, &["v2", "v3"]),
        ("", change_generation(Change::ForceDrop("v3".into()))),
        ("", change_index(IndexChange::Create(index_spec))),
        ("", change_index(IndexChange::Drop("value".into()))),
        (TENANT, Operation::Delete((2..8_u64).collect())),
        upsert_items(0..6, &["v2"]),
        (TENANT, Operation::DeleteTenant(DeleteTenant::default())),
        upsert_items(2..10, &["v2"]),
        (
            "",
            Operation::SetTenantPolicy(TenantPolicy { is_explicit: true }),
        ),
        (TENANT, Operation::DeleteTenant(DeleteTenant::default())),
        (TENANT, Operation::CreateTenant(CreateTenant::default())),
        upsert_items(0..8, &["v2"]),
    ];
    Vec::from_iter(
        (1..)
            .zip(writes)
            .map(|(number, (tenant, operation))| KeyedWrite {
                tenant,
                operation,
                id: WriteId {
                    client_id: vec![number; limits::CLIENT_ID_BYTES].into(),
                    ..WriteId::default()
                },
            }),
    )
}

#[derive(Debug, Default, PartialEq)]
pub struct CollectionModel {
    /// By id, with version 0.
    items: BTreeMap<u64, Item>,
    /// Whether each generation is active for the tenant.
    generations: BTreeMap<String, bool>,
    has_payload_index: bool,
    has_explicit_tenants: bool,
    is_tenant_missing: bool,
}

fn create_item_entry(item: Item) -> (u64, Item) {
    let id = item.id.as_ref().and_then(ItemId::as_number).unwrap();
    (id, Item { version: 0, ..item })
}

impl CollectionModel {
    pub fn new() -> Self {
        Self {
            generations: [(String::new(), true)].into(),
            ..Self::default()
        }
    }

    pub fn apply_write(&mut self, write: &KeyedWrite) {
        match write.operation.clone() {
            Operation::Upsert(upsert) => self
                .items
                .extend(upsert.items.into_iter().map(create_item_entry)),
            Operation::Delete(list) => self.items.retain(|&id, _| !list.ids.contains(&id.into())),
            Operation::DeleteTenant(_) => {
                self.items.clear();
                self.is_tenant_missing = self.has_explicit_tenants;
            }
            Operation::CreateTenant(_) => self.is_tenant_missing = false,
            Operation::SetTenantPolicy(policy) => self.has_explicit_tenants = policy.is_explicit,
            Operation::ChangePayloadIndex(change) => {
                self.has_payload_index = matches!(change.kind, Some(IndexChange::Create(_)));
            }
            Operation::ChangeGeneration(change) => self.change_generation(change.kind.unwrap()),
            other => panic!("unexpected operation {other:?}"),
        }
    }

    fn change_generation(&mut self, change: Change) {
        match change {
            Change::Add(spec) => _ = self.generations.insert(spec.name, false),
            Change::Activate(name) => _ = self.generations.insert(name, true),
            Change::Deactivate(name) => _ = self.generations.insert(name, false),
            Change::Rename(name) => {
                for item in self.items.values_mut() {
                    item.vectors[0].generation.clone_from(&name);
                }
                self.generations = [(name, true)].into();
            }
            Change::Drop(name) | Change::ForceDrop(name) => {
                for item in self.items.values_mut() {
                    item.vectors.retain(|vector| vector.generation != name);
                }
                self.generations.remove(&name);
            }
        }
    }

    /// Compares the schema, and each item's payload and vectors, with what `session` reads.
    pub async fn assert_matches(&self, session: &Session, case: &str) {
        let scroll = Scroll {
            limit: 100,
            projection: Some(Projection::new(true, true)),
            ..Scroll::default()
        };
        let page = session.scroll(scroll).await;
        if self.is_tenant_missing {
            assert_eq!(page.expect_err(case).code(), ErrorCode::NotFound, "{case}");
            return;
        }
        let items = page.expect(case).items;
        let description = session.describe(Describe::default()).await.expect(case);
        assert_eq!(description.item_count, items.len() as u64, "{case}");
        let generations = description.generations.into_iter();
        let actual = Self {
            items: items.into_iter().map(create_item_entry).collect(),
            generations: generations
                .map(|status| (status.spec.unwrap().name, status.active))
                .collect(),
            has_payload_index: !description.payload_indexes.is_empty(),
            has_explicit_tenants: description.has_explicit_tenants,
            is_tenant_missing: false,
        };
        assert_eq!(&actual, self, "{case}");
    }
}
