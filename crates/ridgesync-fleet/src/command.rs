//! The subcommands of `ridgesync fleet`.

use std::path::PathBuf;

use crate::scenario::Scenario;

/// A subcommand of `ridgesync fleet`.
#[derive(Debug, clap::Subcommand)]
#[allow(clippy::large_enum_variant)]
pub enum FleetCommand {
    /// Write a seeded scenario. The default is a fleet of 4,000 tablets.
    Generate(crate::generate::GenerateArguments),
    /// Play a scenario on real processes, and check every promise.
    Run(crate::run::RunArguments),
    /// Merge the histories of a run's shards, and check every promise.
    Check(crate::check::CheckArguments),
    /// Leave data directories of an archive and of tablets that have been offline.
    PrepareCatchUp(crate::prepare::PrepareArguments),
    /// Measure the satellite catch-up and other transfers on real processes.
    Benchmark(Box<crate::benchmark::BenchmarkArguments>),
    /// Measure the CPU time and memory with which an archive seals a scenario's epochs.
    SealerCost(crate::prepare::SealerCostArguments),
    /// Play a scenario on the engine in virtual time, and check the promises.
    Simulate(crate::simulate::SimulateArguments),
    /// Simulate many small random scenarios with every kind of fault, and print the seeds that fail.
    Campaign(crate::simulate::CampaignArguments),
    /// Check that a scenario is well formed, and print its size.
    Validate {
        /// The scenario: .jsonl or .jsonl.zst.
        scenario: PathBuf,
    },
}

/// Runs `command`. It blocks, so call it outside an async runtime. A violated promise is an error.
pub fn run_command(command: FleetCommand) -> anyhow::Result<()> {
    match command {
        FleetCommand::Generate(arguments) => crate::generate::write_scenario(&arguments),
        FleetCommand::Run(arguments) => crate::run::run_scenario(arguments),
        FleetCommand::Check(arguments) => crate::check::check_files(&arguments),
        FleetCommand::PrepareCatchUp(arguments) => crate::prepare::run_prepare_command(&arguments),
        FleetCommand::Benchmark(arguments) => crate::benchmark::run_benchmark_command(&arguments),
        FleetCommand::SealerCost(arguments) => crate::prepare::measure_sealer_cost(&arguments),
        FleetCommand::Simulate(arguments) => crate::simulate::run_simulation(&arguments),
        FleetCommand::Campaign(arguments) => crate::simulate::run_campaign(&arguments),
        FleetCommand::Validate { scenario } => Scenario::read(&scenario).map(|valid| println!("{valid}")),
    }
}
