//! The timed operations and the checks of their results.

use std::ops::Range;
use std::time::Instant;

use anyhow::{Context, Result};
use raftvec_api::generation_change::Kind;
use raftvec_api::payload_edit::{Change, Selection};
use raftvec_api::{BackfillVector, Filter, Item, ItemId, Projection, Scroll, SetPayload};
use raftvec_harness::{BUCKET_COUNT, BUCKET_FIELD, LANGUAGE_FIELD};

use super::tenant::{Tenant, build_generation_spec, check_count};
use super::{Run, Timer};

const PROJECTION: Projection = Projection::new(true, false);

/// A filter and the live ids that match it.
struct Subset {
    name: String,
    filter: Option<Filter>,
    ids: Vec<u64>,
}

impl Run {
    pub(super) async fn measure_all_steps(&mut self, request_sizes: [u32; 2]) -> Result<()> {
        self.wait_until_linked().await?;
        self.measure_step("idle".into(), async |_, _, _| Ok(0))
            .await?;
        self.measure_reads(request_sizes).await?;
        for size in request_sizes {
            self.measure_payload_edit(size).await?;
        }
        self.measure_backfill(request_sizes).await?;
        self.wait_until_linked().await?;
        for buckets in [0..1, 1..11, 11..111] {
            self.measure_filtered_delete(self.select_buckets(buckets))
                .await?;
        }
        self.measure_step("delete tenant".into(), async |tenant, timer, _| {
            let response = timer.time_request(tenant.session.delete_tenant()).await?;
            check_count(tenant.session.count(None).await?, 0)?;
            check_count(response.affected_count, tenant.live_ids.len())
        })
        .await
    }

    fn select_buckets(&self, buckets: Range<u16>) -> Subset {
        let percent = buckets.len() as f64 * 100.0 / f64::from(BUCKET_COUNT);
        Subset {
            name: format!("{percent}%"),
            filter: Some(Filter::range(
                BUCKET_FIELD,
                u64::from(buckets.start)..buckets.end.into(),
            )),
            ids: self
                .tenant
                .list_matching_ids(|payload| buckets.contains(&payload.bucket)),
        }
    }

    async fn measure_reads(&mut self, request_sizes: [u32; 2]) -> Result<()> {
        let all = Subset {
            name: "all".into(),
            filter: None,
            ids: self.tenant.live_ids.clone(),
        };
        let undeclared = Subset {
            name: "25% on an undeclared key".into(),
            filter: Some(Filter::match_any(LANGUAGE_FIELD, ["de"])),
            ids: self
                .tenant
                .list_matching_ids(|payload| payload.language == "de"),
        };
        let [few, some, half] = [0..1, 0..10, 0..500].map(|buckets| self.select_buckets(buckets));
        for size in request_sizes {
            self.measure_gets(size).await?;
            self.measure_scroll(&all, size).await?;
            self.measure_scroll(&some, size).await?;
        }
        for subset in [all, few, half, undeclared] {
            self.measure_counts(subset).await?;
        }
        Ok(())
    }

    async fn measure_gets(&mut self, size: u32) -> Result<()> {
        self.measure_step(format!("get {size}"), async |tenant, timer, deadline| {
            let mut item_count = 0;
            while item_count == 0 || Instant::now() < deadline {
                let numbers = (item_count..).take(size as usize);
                let ids = Vec::from_iter(numbers.map(|number| tenant.select_id(number)));
                let request = tenant
                    .session
                    .get(ids.iter().copied().map(ItemId::from).collect(), PROJECTION);
                tenant.check_items(&timer.time_request(request).await?, &ids)?;
                item_count += u64::from(size);
            }
            Ok(item_count)
        })
        .await
    }

    /// Reads pages until the last one or the end of the phase.
    async fn measure_scroll(&mut self, subset: &Subset, limit: u32) -> Result<()> {
        self.measure_step(
            format!("scroll {} by {limit}", subset.name),
            async |tenant, timer, deadline| {
                let (mut item_count, mut start_id) = (0, None);
                for expected_ids in subset.ids.chunks(limit as usize) {
                    let scroll = Scroll {
                        start_id,
                        limit,
                        filter: subset.filter.clone(),
                        projection: Some(PROJECTION),
                        fills_page: false,
                    };
                    let page = timer.time_request(tenant.session.scroll(scroll)).await?;
                    tenant.check_items(&page.items, expected_ids)?;
                    item_count += page.items.len() as u64;
                    start_id = page.next_id;
                    if Instant::now() >= deadline {
                        break;
                    }
                }
                Ok(item_count)
            },
        )
        .await
    }

    async fn measure_counts(&mut self, subset: Subset) -> Result<()> {
        self.measure_step(
            format!("count {}", subset.name),
            async |tenant, timer, deadline| {
                let mut item_count = 0;
                while timer.0.is_empty() || Instant::now() < deadline {
                    let request = tenant.session.count(subset.filter.clone());
                    item_count +=
                        check_count(timer.time_request(request).await?, subset.ids.len())?;
                }
                Ok(item_count)
            },
        )
        .await
    }

    async fn measure_payload_edit(&mut self, size: u32) -> Result<()> {
        let name = format!("edit payloads of {size}");
        let item_count = self.tenant.live_ids.len().min(size as usize);
        self.measure_step(name, async |tenant, timer, _| {
            let ids = (0..item_count as u64).map(|number| tenant.select_id(number));
            let change = Change::Set(SetPayload {
                payload: format!(r#"{{"edit":{size}}}"#).into(),
                key: String::new(),
            });
            let request = tenant
                .session
                .edit_payload(Selection::Ids(ids.collect()), change);
            check_count(
                timer.time_request(request).await?.affected_count,
                item_count,
            )
        })
        .await?;
        let edited = Filter::match_any("edit", [i64::from(size)]);
        check_count(self.tenant.session.count(Some(edited)).await?, item_count).map(drop)
    }

    /// Small requests run for one phase or a tenth of the items, and large ones cover the rest.
    async fn measure_backfill(&mut self, [small_size, large_size]: [u32; 2]) -> Result<()> {
        let spec = build_generation_spec(&self.tenant.dataset.generations[1]);
        let (name, session) = (spec.name.clone(), self.tenant.session.clone());
        session
            .with_tenant("")
            .change_generation(Kind::Add(spec))
            .await?;
        for (size, is_partial) in [(small_size, true), (large_size, false)] {
            self.measure_step(
                format!("list missing and backfill by {size}"),
                async |tenant, timer, deadline| {
                    let (mut item_count, mut start_id) = (0, None);
                    loop {
                        let page = timer
                            .time_request(session.list_missing(&name, start_id, size))
                            .await?;
                        item_count += backfill_items(tenant, timer, &page.items).await?;
                        start_id = page.next_id;
                        let has_reached_limit = Instant::now() >= deadline
                            || item_count * 10 >= tenant.live_ids.len() as u64;
                        if start_id.is_none() || is_partial && has_reached_limit {
                            return Ok(item_count);
                        }
                    }
                },
            )
            .await?;
        }
        // This fails unless every item has its vector.
        session.change_generation(Kind::Activate(name)).await?;
        Ok(())
    }

    async fn measure_filtered_delete(&mut self, subset: Subset) -> Result<()> {
        self.measure_step(
            format!("delete {}", subset.name),
            async |tenant, timer, _| {
                let request = tenant
                    .session
                    .delete_by_filter(subset.filter.clone().unwrap_or_default());
                check_count(
                    timer.time_request(request).await?.affected_count,
                    subset.ids.len(),
                )
            },
        )
        .await?;
        let Tenant {
            session, live_ids, ..
        } = &mut self.tenant;
        live_ids.retain(|id| subset.ids.binary_search(id).is_err());
        check_count(session.count(subset.filter).await?, 0)?;
        check_count(session.count(None).await?, live_ids.len()).map(drop)
    }
}

async fn backfill_items(tenant: &Tenant, timer: &mut Timer, items: &[Item]) -> Result<u64> {
    let vectors = items.iter().map(|item| {
        let id = item.id.as_ref().and_then(ItemId::as_number);
        let id = id.with_context(|| format!("id={:?} was never written", item.id))?;
        Ok(BackfillVector {
            id: item.id.clone(),
            version: item.version,
            vector: Some(tenant.create_vector(id, 1)),
            ..Default::default()
        })
    });
    let request = tenant.session.backfill(vectors.collect::<Result<_>>()?);
    check_count(
        timer.time_request(request).await?.affected_count,
        items.len(),
    )
}
