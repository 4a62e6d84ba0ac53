//! Times ways to parse a JSON list of vectors, printed as Python prints float32 values.

use std::hint::black_box;
use std::time::Instant;

use serde_json::value::RawValue;

const DIMENSION: usize = 768;
const VECTOR_COUNT: usize = 200;
const PASS_COUNT: usize = 41;

type Vectors<T = f32> = Vec<Vec<T>>;

/// Parses the list that `text` starts with, and returns the text after it.
fn parse_numbers(mut text: &str) -> (Vec<f32>, &str) {
    let mut values = Vec::with_capacity(DIMENSION);
    while !text.starts_with(']') {
        let (value, length) = fast_float2::parse_partial(&text[1..]).unwrap();
        values.push(value);
        text = &text[1 + length..];
    }
    (values, &text[1..])
}

fn parse_raw_values(text: &str) -> Vectors {
    let lists: Vec<&RawValue> = serde_json::from_str(text).unwrap();
    Vec::from_iter(lists.iter().map(|list| parse_numbers(list.get()).0))
}

/// The lower bound: number conversion without a JSON parser.
fn parse_numbers_only(mut text: &str) -> Vectors {
    let mut vectors = Vec::new();
    while !text.starts_with(']') {
        let (values, rest) = parse_numbers(&text[1..]);
        vectors.push(values);
        text = rest;
    }
    vectors
}

fn report_time<T>(name: &str, parse: impl Fn() -> T) {
    let measure_pass = |_| {
        let start_time = Instant::now();
        black_box(parse());
        start_time.elapsed()
    };
    let duration = (0..PASS_COUNT).map(measure_pass).min().unwrap();
    let value_ns = duration.as_nanos() as f64 / (DIMENSION * VECTOR_COUNT) as f64;
    println!("{name:<32}{value_ns:6.1} ns per value");
}

fn main() {
    let values = (0..DIMENSION * VECTOR_COUNT).map(|index| f64::from((index as f32).sin() / 9.0));
    let values = Vec::from_iter(values);
    let text = &serde_json::to_string(&Vec::from_iter(values.chunks(DIMENSION))).unwrap();
    report_time("serde_json, skipping", || {
        serde_json::from_str::<&RawValue>(text).unwrap()
    });
    report_time("raw values, then fast-float2", || parse_raw_values(text));
    report_time("serde_json into f32", || {
        serde_json::from_str::<Vectors>(text).unwrap()
    });
    report_time("serde_json into f64", || {
        serde_json::from_str::<Vectors<f64>>(text).unwrap()
    });
    report_time("sonic-rs into f32", || {
        sonic_rs::from_str::<Vectors>(text).unwrap()
    });
    report_time("fast-float2 alone", || parse_numbers_only(text));
}
