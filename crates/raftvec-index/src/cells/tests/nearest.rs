//! The search for a row's cell.

use super::fixture::Fixture;
use crate::cells::layout::Layout;
use crate::cells::nearest::{NearestCell, Neighborhood};
use crate::cells::partition::Partition;
use crate::cells::{CellIndex, Frame};
use crate::metric::Metric;
use crate::tests::data::Generator;

const CELL_COUNT: usize = 2000;

#[test]
fn almost_every_row_finds_its_nearest_cell_in_the_table_and_in_a_neighborhood() {
    for dimension in [128, 768] {
        let mut generator = Generator::with_cluster_count(dimension, 1, 100);
        let config = Fixture::new(dimension, Metric::Euclidean, Frame::default()).config;
        let (layout, partition) = (
            Layout::new(config),
            Partition::new(config, Frame::default()),
        );
        for (vector, slot) in generator.sample_clustered(CELL_COUNT).iter().zip(0..) {
            let (cell, rows) =
                partition.encode_cluster(&[partition.transform_row(slot, vector).unwrap()]);
            partition.add_cluster(cell, &rows);
        }
        let directory = CellIndex::from_partition(partition).capture().directory;
        let (mut table_count, mut neighborhood_count, mut near_count) = (0, 0, 0);
        for (index, cell) in directory.iter_cells().take(100) {
            let vector = cell.centroid.decode_vector();
            let get_distance = |index| {
                directory
                    .get_cell(index)
                    .centroid
                    .compute_squared_distance(&vector)
            };
            let other_indexes = (0..CELL_COUNT).filter(|&other| other != index);
            let min_distance = other_indexes.map(get_distance).fold(f32::MAX, f32::min);
            let is_nearest = |cell: Option<NearestCell>| {
                let cell = cell.unwrap();
                assert!(cell.index != index && cell.squared_distance == get_distance(cell.index));
                usize::from(cell.squared_distance == min_distance)
            };
            let neighborhood = Neighborhood::new(layout, &directory, index);
            table_count +=
                is_nearest(directory.find_nearest_cell(layout, &vector, Some(index), f32::MAX));
            near_count += is_nearest(directory.find_near_cell(layout, &vector, Some(index)));
            neighborhood_count += is_nearest(neighborhood.find_nearest_cell(&vector, f32::MAX));
            assert!(
                neighborhood
                    .find_nearest_cell(&vector, min_distance)
                    .is_none()
            );
        }
        assert!(
            table_count >= 90 && neighborhood_count >= 90 && near_count >= 75,
            "dimension={dimension}: table_count={table_count}, neighborhood_count={neighborhood_count}, near_count={near_count}"
        );
    }
}
