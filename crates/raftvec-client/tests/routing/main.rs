//! Routing, retries and merging, against scripted nodes in virtual time.

mod latency;
mod mock;
mod reads;
mod writes;
