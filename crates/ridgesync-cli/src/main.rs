//! The `ridgesync` command.

fn main() {}
