//! Tests of the file systems and the snapshot repository.

mod crash;
mod damage;
mod file_system;
mod fixture;
mod fuzz;
mod mapping;
mod repository;
mod simulated_faults;
