//! Reads of one tenant.

use super::*;

/// Reads one tenant of a shard.
#[derive(Clone)]
pub struct Reader {
    pub shard: Arc<Shard>,
    pub target: Option<Target>,
}

macro_rules! read_as {
    ($reader:expr, $operation:expr, $variant:ident) => {
        $reader
            .read($operation)
            .map(|response| match response.result {
                Some(ReadResult::$variant(result)) => result,
                other => panic!("unexpected result {other:?}"),
            })
    };
}

impl Reader {
    pub fn read(&self, operation: Read) -> Result<ReadResponse> {
        self.shard.read(&ReadRequest {
            target: self.target.clone(),
            operation: Some(operation),
            ..ReadRequest::default()
        })
    }

    pub fn query_hits(&self, query: Query) -> Result<Vec<Hit>> {
        read_as!(self, Read::Query(query), Query).map(|result| result.hits)
    }

    pub fn query_ids(&self, query: Query) -> Vec<u64> {
        let hits = self.query_hits(query).unwrap();
        hits.iter()
            .map(|hit| get_number(hit.item.as_ref().unwrap()))
            .collect()
    }

    pub fn get_items<I: Into<ItemId>>(
        &self,
        ids: impl IntoIterator<Item = I>,
    ) -> Result<Vec<Item>> {
        let get = Get {
            ids: ids.into_iter().map(Into::into).collect(),
            projection: FULL_PROJECTION,
            position: None,
        };
        read_as!(self, Read::Get(get), Page).map(|page| page.items)
    }

    pub fn scroll_pages(&self, filter: Option<Filter>, limit: u32) -> Vec<Vec<Item>> {
        let mut scroll = Scroll {
            start_id: None,
            limit,
            filter,
            projection: FULL_PROJECTION,
            fills_page: false,
        };
        let mut pages = Vec::new();
        while pages.is_empty() || scroll.start_id.is_some() {
            let page = read_as!(self, Read::Scroll(scroll.clone()), Page).unwrap();
            scroll.start_id = page.next_id;
            pages.push(page.items);
        }
        pages
    }

    pub fn list_items(&self) -> Vec<Item> {
        self.scroll_pages(None, 100_000).concat()
    }

    pub fn list_ids(&self) -> Vec<u64> {
        self.list_items().iter().map(get_number).collect()
    }

    pub fn count_items(&self, filter: Option<Filter>) -> Result<u64> {
        read_as!(self, Read::Count(Count { filter }), Count)
    }

    pub fn get_description(&self) -> Description {
        read_as!(
            self,
            Read::Describe(Describe { list_tenants: true }),
            Description
        )
        .unwrap()
    }

    /// Compares 50 indexed queries with exact ones, which the model test compares with brute force.
    pub fn measure_recall(&self, generation: &str) -> f64 {
        let (mut found_count, mut expected_count) = (0, 0);
        for seed in 0..50 {
            let query = create_query(create_vector(generation, u64::MAX - seed));
            let ids = self.query_ids(query.clone());
            let expected_ids = self.query_ids(Query {
                exact: true,
                ..query
            });
            assert_eq!(ids.len(), expected_ids.len());
            found_count += expected_ids.iter().filter(|id| ids.contains(id)).count();
            expected_count += expected_ids.len();
        }
        found_count as f64 / expected_count as f64
    }

    pub fn assert_recall(&self, generation: &str) {
        let recall = self.measure_recall(generation);
        assert!(
            recall >= 0.95,
            "recall={recall} in generation {generation:?}"
        );
    }
}
