//! The reads that parse one payload key of every match: facets and ordered scrolls.

use bytes::BytesMut;
use raftvec_api::limits::MAX_FACET_VALUE_COUNT;
use raftvec_api::{
    Conversion, Error, ExactNumber, Facet, Number, OrderedItem, OrderedItems, OrderedScroll,
    PayloadFieldType, PayloadPath, Result, ValueCounter, ValueCounts, number, require_field,
};
use raftvec_resources::{Deadline, get_memory_budget};

use crate::read::{ResponseSize, check_deadline};
use crate::rows::Location;
use crate::view::View;

const RESERVED_STEP_BYTES: usize = 1 << 20;

impl View {
    pub fn count_values(
        &self,
        tenant_name: &str,
        facet: &Facet,
        deadline: &Deadline,
    ) -> Result<ValueCounts> {
        let mut path = PayloadPath::parse_as(&facet.key, true)?;
        let field_type = (self.indexed_keys.get(&facet.key))
            .and_then(|&number| PayloadFieldType::try_from(number).ok());
        if field_type == Some(PayloadFieldType::Uuid) {
            path = path.with_conversion(Conversion::Uuid);
        }
        let tenant = self.get_tenant(tenant_name);
        let filter = self.create_item_filter(&tenant, facet.filter.as_ref(), deadline)?;
        let (mut counter, mut reservations) = (ValueCounter::default(), Vec::new());
        for item in filter.iter_matches() {
            let payload = self.items.get_payload(item);
            check_deadline(deadline, payload.len())?;
            counter.add_payload(&path, field_type, &payload);
            if counter.get_value_count() > MAX_FACET_VALUE_COUNT {
                return Err(Error::invalid_argument(format!(
                    "key {:?} has more than {MAX_FACET_VALUE_COUNT} distinct values on one shard; narrow the filter",
                    facet.key
                )));
            }
            while reservations.len() < counter.estimate_memory_bytes() / RESERVED_STEP_BYTES {
                let reservation = get_memory_budget().reserve_response(RESERVED_STEP_BYTES as u64);
                reservations
                    .push(reservation.map_err(|refusal| Error::overloaded(refusal.to_string()))?);
            }
        }
        let (counts, mut size) = (
            counter.into_counts(facet.limit).counts,
            ResponseSize::default(),
        );
        let counts = counts.into_iter().map(|count| size.add_element(count));
        Ok(ValueCounts {
            counts: counts.collect::<Result<_>>()?,
        })
    }

    pub fn scroll_in_order(
        &self,
        tenant_name: &str,
        scroll: &OrderedScroll,
        deadline: &Deadline,
    ) -> Result<OrderedItems> {
        let order = require_field("order", scroll.order.as_ref())?;
        // A client with typed messages reads only the variant of the key's type.
        let is_float_key =
            self.indexed_keys.get(&order.key) == Some(&PayloadFieldType::Float.into());
        let convert_value = |value: ExactNumber| {
            let float = value.to_float();
            match is_float_key && ExactNumber::from(number::Kind::Float(float)) == value {
                true => Number::from(float),
                false => Number::from(value),
            }
        };
        let order = order.compile()?;
        let tenant = self.get_tenant(tenant_name);
        let filter = self.create_item_filter(&tenant, scroll.filter.as_ref(), deadline)?;
        let limit = scroll.limit as usize;
        let compare_entries = |left: &(ExactNumber, Location), right: &(ExactNumber, Location)| {
            (order.compare_values(left.0, right.0)).then_with(|| {
                self.items
                    .get_key(left.1)
                    .id
                    .cmp(&self.items.get_key(right.1).id)
            })
        };
        let (mut entries, mut values) = (Vec::new(), Vec::new());
        for item in filter.iter_matches() {
            let payload = self.items.get_payload(item);
            check_deadline(deadline, payload.len())?;
            order.collect_values(&payload, &mut values);
            entries.extend(values.iter().map(|&value| (value, item)));
            if entries.len() > 2 * limit {
                entries.select_nth_unstable_by(limit, compare_entries);
                entries.truncate(limit);
            }
        }
        entries.sort_unstable_by(compare_entries);
        let (mut size, mut buffer) = (ResponseSize::default(), BytesMut::new());
        let items = entries.into_iter().take(limit).map(|(value, location)| {
            let item =
                self.project_item(location, scroll.projection.as_ref(), &mut buffer, deadline)?;
            size.add_element(OrderedItem {
                item: Some(item),
                value: Some(convert_value(value)),
            })
        });
        Ok(OrderedItems {
            items: items.collect::<Result<_>>()?,
        })
    }
}
