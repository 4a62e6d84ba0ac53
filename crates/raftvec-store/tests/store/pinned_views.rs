//! The reads of one request name the view of its first read.

use crate::support::*;

fn read_pinned_view(
    replica: &Replica,
    operation: Read,
    position: Option<u64>,
    is_hedge: bool,
) -> Result<ReadResponse> {
    replica.shard.read(&ReadRequest {
        target: replica.target.clone(),
        view_pin: Some(ViewPin {
            position,
            retention_ms: u64::MAX,
            covers_all_tenants: false,
        }),
        is_hedge,
        operation: Some(operation),
        ..ReadRequest::default()
    })
}

#[test]
fn every_kind_of_read_sees_the_pinned_view_or_reports_its_loss() {
    let mut replica = Replica::from_config(create_config(&["v1"]));
    let operations = [
        Read::Get(Get {
            ids: vec![7.into(), 3.into()],
            projection: FULL_PROJECTION,
            position: None,
        }),
        Read::Query(create_query(create_vector("v1", 5))),
        Read::Scroll(Scroll {
            limit: 100,
            ..Scroll::default()
        }),
        Read::Count(Count::default()),
    ];
    for operation in operations {
        replica
            .select_tenant(TENANT)
            .write(upsert_ids(0..10, &["v1"]));
        let first = read_pinned_view(&replica, operation.clone(), None, false).unwrap();
        let position = first.view_position.unwrap();
        replica.write(delete_ids(0..5));
        replica.write(delete_ids(5..9));
        replica.finish_maintenance();
        let read_position = |position, is_hedge| {
            read_pinned_view(&replica, operation.clone(), Some(position), is_hedge)
        };
        assert_eq!(read_position(position, false), Ok(first.clone()));
        assert_ne!(
            read_position(position + 2, false).unwrap().result,
            first.result
        );
        assert_eq!(
            read_position(position + 1, false),
            Ok(ReadResponse::default())
        );
        let error = read_position(position + 1, true).unwrap_err();
        assert_eq!(error.code(), ErrorCode::DeadlineExceeded);
    }
}
