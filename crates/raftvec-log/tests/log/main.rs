//! Tests of the log store on real files.

mod crash;
mod damage;
mod erasure;
mod faulty_file_system;
mod io_errors;
mod operations;
mod support;
mod workload;
