//! Routing, retries and merging, against scripted nodes in virtual time.

mod mock;
mod outage;
mod reads;
mod writes;
