//! What the digests of replicas cover.

use std::collections::BTreeSet;

use crate::support::*;

/// Returns the digest after each of several writes that change no row.
fn list_digests(format_version: u32) -> Vec<u64> {
    let mut replica = Replica::new(&["a", "b"]);
    replica.format_version = format_version;
    replica.write(upsert_ids(0..3, &["a", "b"]));
    let declaration = DeclareTenant {
        expected_item_count: 10,
        shard_indexes: vec![0],
        ..DeclareTenant::default()
    };
    let writes = [
        ("", create_payload_index("group")),
        (TENANT, change_generation(Change::Deactivate("b".into()))),
        ("", change_generation(Change::Deactivate("b".into()))),
        (
            "",
            Write::SetTenantPolicy(TenantPolicy { is_explicit: true }),
        ),
        ("empty", Write::CreateTenant(CreateTenant::default())),
        ("empty", Write::DeleteTenant(DeleteTenant::default())),
        ("declared", Write::DeclareTenant(declaration)),
        (
            TENANT,
            Write::MoveTenant(MoveTenant::from_operator(vec![1])),
        ),
    ];
    let mut digests = vec![replica.get_digest()];
    for (tenant, write) in writes {
        replica.select_tenant(tenant).write(write);
        digests.push(replica.get_digest());
        let replayed = Replica::from_config(replica.config.clone());
        replayed.replay_log(&replica.log);
        for other in [replayed, replica.save_and_restore()] {
            assert_eq!(other.get_digest(), replica.get_digest());
        }
    }
    digests
}

#[test]
fn digest_covers_the_schema_tenants_and_placements_from_version_4() {
    assert_eq!(
        BTreeSet::from_iter(list_digests(CLUSTER_VERSION_3)).len(),
        1
    );
    let digests = list_digests(CLUSTER_VERSION_4);
    assert_eq!(BTreeSet::from_iter(&digests).len(), digests.len());
    // Builds that run together at this version must agree.
    assert_eq!(digests.last(), Some(&2_174_965_824_788_273_994));
}

#[test]
fn incremental_digest_equals_that_of_a_restored_replica_with_many_tenants() {
    let mut replica = Replica::new(&["a"]);
    for step in 0..3_000_u64 {
        let write = match step % 7 {
            0 => delete_ids(0..3),
            _ => upsert_ids([step % 3], &["a"]),
        };
        replica
            .select_tenant(&(step * step % 1_999).to_string())
            .write(write);
        let digest = replica.get_digest();
        if step % 250 == 0 {
            assert_eq!(replica.save_and_restore().get_digest(), digest);
        }
    }
}
