//! Builds sequential histories of tenant 0 on shard 0.

use raftvec_history::*;

pub const NODE_ID: u64 = 1;
/// Time between the starts of consecutive operations.
const STEP_MICROSECONDS: u64 = 1_000_000;

#[derive(Default)]
pub struct Builder {
    pub events: Vec<Event>,
}

pub fn build_keys(ids: impl IntoIterator<Item = u64>) -> Vec<Key> {
    ids.into_iter().map(|id| Key { id, shard: 0 }).collect()
}

pub fn build_upsert(ids: impl IntoIterator<Item = u64>, generations: &[Generation]) -> Change {
    Change::Upsert {
        keys: build_keys(ids),
        generations: generations.to_vec(),
    }
}

/// Returns the item as stored with generation 0 by the write whose id and position are `version`.
pub fn build_item(id: u64, version: u64) -> Item {
    let vector = get_metric(0).convert_to_stored(&embed_item(0, version, id));
    Item {
        id,
        version,
        payload: Payload::new(0, version, id),
        vectors: [(0, vector.to_vec())].into(),
        score: None,
    }
}

pub fn build_query(generation: Generation, k: u32) -> Query {
    Query {
        generation,
        seed: 0,
        k,
        filter: Filter::All,
        is_exact: false,
    }
}

/// Returns the items with their scores in `generation`, nearest first.
pub fn rank_items(
    generation: Generation,
    ids: impl IntoIterator<Item = u64>,
    version: u64,
) -> Vec<Item> {
    let metric = get_metric(generation);
    let mut hits = Vec::from_iter(ids.into_iter().map(|id| Item {
        score: Some(metric.compute_score(
            &embed_query(generation, 0),
            &embed_item(generation, version, id),
        )),
        ..build_item(id, version)
    }));
    let get_distance = |hit: &Item| metric.convert_to_distance(hit.score.unwrap());
    hits.sort_by(|left, right| get_distance(left).total_cmp(&get_distance(right)));
    hits
}

impl Builder {
    /// Starts a history in which ids 1 and 2 were upserted at position 10.
    pub fn with_two_items() -> Self {
        let mut builder = Self::default();
        builder.add_acknowledged(10, build_upsert([1, 2], &[0]), 2);
        builder
    }

    pub fn get_time(&self) -> Timestamp {
        self.events.len() as u64 * STEP_MICROSECONDS
    }

    fn get_interval(&self) -> Interval {
        Interval {
            start: self.get_time(),
            end: self.get_time() + 1,
        }
    }

    pub fn add_write(&mut self, id: WriteId, change: Change, outcome: Outcome) {
        let interval = self.get_interval();
        self.events.push(Event::Write(Write {
            id,
            client_index: 0,
            tenant: 0,
            interval,
            change,
            outcome,
        }));
    }

    /// Adds a write whose id is its position.
    pub fn add_acknowledged(&mut self, position: u64, change: Change, affected_count: u64) {
        let positions = [(0, position)].into();
        self.add_write(
            position,
            change,
            Outcome::Acknowledged {
                positions,
                affected_count,
            },
        );
    }

    pub fn add_read(&mut self, position: u64, lookup: Lookup, answer: Answer) -> &mut Read {
        self.events.push(Event::Read(Read {
            tenant: 0,
            shards: vec![0],
            node_id: Some(NODE_ID),
            token: Positions::new(),
            max_staleness_ms: u64::MAX,
            interval: self.get_interval(),
            lookup,
            result: Ok(Answer {
                positions: [(0, position)].into(),
                ..answer
            }),
        }));
        match self.events.last_mut() {
            Some(Event::Read(read)) => read,
            _ => unreachable!(),
        }
    }

    /// Adds a get of ids 1 and 2.
    pub fn add_get(&mut self, position: u64, items: impl Into<Vec<Item>>) -> &mut Read {
        let answer = Answer {
            items: items.into(),
            ..Answer::default()
        };
        self.add_read(position, Lookup::Get(build_keys([1, 2])), answer)
    }

    pub fn add_query(&mut self, position: u64, query: Query, hits: &[Item]) -> &mut Read {
        let answer = Answer {
            items: hits.to_vec(),
            generation: Some(query.generation),
            ..Answer::default()
        };
        self.add_read(position, Lookup::Query(query), answer)
    }

    #[track_caller]
    pub fn assert_broken_rules(&self, expected_rules: &[Rule]) {
        let mut events = self.events.clone();
        events.push(Event::FinalPlacement {
            time: self.get_time(),
            replicas: Vec::new(),
        });
        let verdict = check_history(&events);
        let rules = Vec::from_iter(verdict.violation_counts.into_keys());
        assert_eq!(rules, expected_rules, "{:#?}", verdict.violations);
    }

    /// Asserts that the last event, and only that, breaks `rule`. Then removes that event.
    #[track_caller]
    pub fn assert_last_event_breaks(&mut self, rule: Rule) {
        self.assert_broken_rules(&[rule]);
        self.events.pop();
        self.assert_broken_rules(&[]);
    }
}
