//! The contiguous copy of the routing codes.

use bytemuck::must_cast_slice;

use super::fixture::Fixture;
use crate::cells::directory::{Directory, GroupRoutes};
use crate::cells::packed_routes::RouteCache;
use crate::cells::{Frame, Placement};
use crate::metric::Metric;
use crate::tests::data::Generator;

fn assert_copy_equals_directory(cache: &RouteCache, directory: &Directory) {
    let copy_fields = |routes: GroupRoutes| {
        let factors = [
            routes.squared_norms,
            routes.code_scales,
            routes.squared_radii,
            routes.row_counts,
        ];
        (
            factors.map(|lanes| *lanes),
            must_cast_slice::<_, u8>(routes.codes).to_vec(),
        )
    };
    let packed = cache.try_pin_routes(directory).unwrap();
    for (index, group) in directory.groups.iter().enumerate() {
        assert_eq!(
            copy_fields(packed.read_routes(index)),
            copy_fields(group.get_routes())
        );
    }
}

#[test]
fn packed_routes_follow_writes_and_maintenance_and_serve_only_their_own_directory() {
    for dimension in [24, 384] {
        let mut generator = Generator::new(dimension, 1);
        let mut fixture = Fixture::new(dimension, Metric::Euclidean, Frame::default());
        let cache = RouteCache::default();
        for _ in 0..40 {
            fixture.append_vectors(&generator.sample_clustered(300), Placement::Nearest);
            let older = fixture.index.capture().directory;
            assert_copy_equals_directory(&cache, &older);
            while fixture.run_maintenance(&fixture.rows) {
                assert_copy_equals_directory(&cache, &fixture.index.capture().directory);
            }
            fixture.remove_random_rows(50, &mut generator.rng);
            let newer = fixture.index.capture().directory;
            for directory in [&newer, &older, &newer] {
                assert_copy_equals_directory(&cache, directory);
            }
            let _pinned = cache.try_pin_routes(&newer).unwrap();
            assert!(
                cache.try_pin_routes(&newer).is_some() && cache.try_pin_routes(&older).is_none()
            );
        }
        assert!(fixture.index.capture().directory.groups.len() > 1);
    }
}
