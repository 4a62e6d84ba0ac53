//! The search for the highest valid rate: geometric steps until the verdict changes, then bisection.

const STEP_FACTOR: f64 = 1.5;
const SIGNIFICANT_DIGIT_COUNT: u32 = 3;

#[derive(Clone, Copy)]
pub struct RateSearch {
    pub first_rate: u32,
    pub precision_percent: u8,
    pub highest_valid_rate: Option<u32>,
    pub lowest_invalid_rate: Option<u32>,
}

impl RateSearch {
    /// Returns `None` when the search has ended.
    pub fn select_rate(&self) -> Option<u32> {
        let bounds = [self.highest_valid_rate, self.lowest_invalid_rate];
        let max_ratio = 1.0 + f64::from(self.precision_percent) / 100.0;
        let rate = match bounds.map(|bound| bound.map(f64::from)) {
            [None, None] => return Some(self.first_rate),
            [Some(valid), None] => valid * STEP_FACTOR,
            [None, Some(invalid)] => invalid / STEP_FACTOR,
            [Some(valid), Some(invalid)] if invalid <= valid * max_ratio => return None,
            [Some(valid), Some(invalid)] => (valid * invalid).sqrt(),
        };
        let rate = rate.round().max(1.0) as u32;
        let rate =
            rate - rate % 10_u32.pow((rate.ilog10() + 1).saturating_sub(SIGNIFICANT_DIGIT_COUNT));
        Some(rate).filter(|&rate| !bounds.contains(&Some(rate)))
    }

    pub fn record_verdict(&mut self, rate: u32, is_valid: bool) {
        if is_valid {
            self.highest_valid_rate = Some(rate);
        } else {
            self.lowest_invalid_rate = Some(rate);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_rates(capacity: u32, precision_percent: u8) -> Vec<u32> {
        let mut search = RateSearch {
            first_rate: 10_000,
            precision_percent,
            highest_valid_rate: None,
            lowest_invalid_rate: None,
        };
        let rates = std::iter::from_fn(|| {
            let rate = search.select_rate()?;
            search.record_verdict(rate, rate <= capacity);
            Some(rate)
        });
        rates.take(100).collect()
    }

    #[test]
    fn search_steps_in_either_direction_and_then_bisects() {
        assert_eq!(
            list_rates(19_000, 12),
            [10_000, 15_000, 22_500, 18_300, 20_200]
        );
        assert_eq!(list_rates(7_000, 12), [10_000, 6_660, 8_160, 7_370]);
    }

    #[test]
    fn search_ends_without_a_valid_rate_and_without_a_tolerance() {
        assert!(list_rates(0, 12).len() < 100);
        assert!(list_rates(19_000, 0).len() < 100);
    }
}
