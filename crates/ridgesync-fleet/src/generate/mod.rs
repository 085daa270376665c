//! `fleet generate`: seeded scenarios with uneven traffic, from three devices to 100,000 tablets.

mod content;
mod faults;
mod layout;
mod meetings;
mod options;
mod random;
mod writes;

use std::path::PathBuf;

use anyhow::{Context, Result};
use rayon::prelude::*;

use self::content::Content;
use self::layout::Layout;
pub use self::options::GenerateOptions;
use self::random::{Stream, create_random};
use crate::scenario::{Board, Scenario};

const HOUR_S: f64 = 3600.0;
const DAY_S: f64 = 24.0 * HOUR_S;

/// The arguments of `fleet generate`.
#[derive(Debug, clap::Args)]
pub struct GenerateArguments {
    /// The file to write, compressed if its name ends in .zst [default: standard output].
    #[arg(long, short)]
    pub output: Option<PathBuf>,
    /// Ignore every option but --seed, and draw a scenario of 3 to 8 devices with random variations.
    #[arg(long)]
    pub tiny: bool,
    #[command(flatten)]
    #[allow(missing_docs)]
    pub options: GenerateOptions,
}

/// Runs `fleet generate`.
pub fn write_scenario(arguments: &GenerateArguments) -> Result<()> {
    let options = &arguments.options;
    let scenario =
        if arguments.tiny { generate_tiny_scenario(options.seed) } else { generate_scenario(options)? };
    match &arguments.output {
        Some(path) => scenario.write(path)?,
        None => scenario.write_lines(std::io::stdout().lock()).context("cannot write to standard output")?,
    }
    eprintln!("{scenario}");
    Ok(())
}

/// The scenario of [`GenerateOptions::draw_tiny`].
pub fn generate_tiny_scenario(seed: u64) -> Scenario {
    generate_scenario(&GenerateOptions::draw_tiny(seed)).expect("tiny options are within their ranges")
}

/// The scenario for `options`, or an error that names the option that is out of range.
pub fn generate_scenario(options: &GenerateOptions) -> Result<Scenario> {
    options.validate()?;
    let layout = Layout(options);
    let devices = layout.list_devices();
    let mut boards: Vec<Board> =
        (0..options.board_count()).into_par_iter().map(|board| generate_board(options, board)).collect();
    let crews: Vec<_> = (0..layout.crew_count())
        .into_par_iter()
        .map(|crew| writes::generate_crew_writes(options, crew))
        .collect();
    let (mut events, duration_s) = meetings::generate_meetings(options);
    for (replica_sets, crew_events) in crews {
        for (tablet, stored) in replica_sets {
            stored
                .into_iter()
                .chain(layout.hot_boards())
                .for_each(|board| boards[board].holders.push(tablet));
        }
        events.extend(crew_events);
    }
    events.extend((0..devices.len()).flat_map(|device| faults::generate_faults(options, device)));
    events.iter_mut().for_each(|event| event.at = (event.at * 1000.0).round() / 1000.0);
    events.par_sort_by(|left, right| left.at.total_cmp(&right.at));
    let name = format!("generated-{}", options.seed);
    Ok(Scenario { name, duration_s, links: layout.list_links(), devices, boards, events })
}

fn generate_board(options: &GenerateOptions, board: usize) -> Board {
    let random = &mut create_random(options.seed, Stream::Items, board);
    let items = (0..options.items_per_board).map(|index| Content(options).draw_item(random, board, index));
    Board { name: format!("b{board}"), holders: Vec::new(), items: items.collect() }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::mem::discriminant;

    use super::*;
    use crate::scenario::EventKind;

    fn count_events(scenario: &Scenario, predicate: impl Fn(&EventKind) -> bool) -> usize {
        scenario.events.iter().filter(|event| predicate(&event.kind)).count()
    }

    #[test]
    fn tiny_scenarios_are_valid_repeatable_and_cover_every_fault() {
        let mut fault_kinds = HashSet::new();
        for seed in 0..200 {
            let scenario = generate_tiny_scenario(seed);
            let mut bytes = Vec::new();
            scenario.write_lines(&mut bytes).unwrap();
            assert_eq!(Scenario::parse(&bytes[..]).unwrap(), generate_tiny_scenario(seed), "seed {seed}");
            assert!((3..=8).contains(&scenario.devices.len()), "seed {seed}");
            assert!(scenario.boards.iter().all(|board| !board.holders.is_empty()), "seed {seed}");
            for event in scenario.events {
                if let EventKind::Fault { fault, .. } = event.kind {
                    fault_kinds.insert(discriminant(&fault));
                }
            }
        }
        assert_eq!(fault_kinds.len(), 7);
    }

    #[test]
    fn default_rates_match_a_tenth_of_the_mission() {
        let options = GenerateOptions { tablets: 400, hours: 24.0, ..GenerateOptions::default() };
        let scenario = generate_scenario(&options).unwrap();
        assert_eq!(scenario.boards.iter().map(|board| board.items.len()).sum::<usize>(), 200_000);
        let holder_count: usize = scenario.boards.iter().map(|board| board.holders.len()).sum();
        assert!((350..450).contains(&(holder_count / 400)), "holder_count {holder_count}");
        let transaction_count = count_events(&scenario, |kind| matches!(kind, EventKind::Transaction { .. }));
        assert!((22_000..38_000).contains(&transaction_count), "transaction_count {transaction_count}");
        let change_count =
            count_events(&scenario, |kind| matches!(kind, EventKind::Join { .. } | EventKind::Leave { .. }));
        assert!((160..240).contains(&(change_count / 5)), "change_count {change_count}");
    }

    #[test]
    fn an_option_out_of_range_is_named() {
        let error =
            generate_scenario(&GenerateOptions { locality: 1.5, ..GenerateOptions::default() }).unwrap_err();
        assert_eq!(error.to_string(), "--locality 1.5 is outside the range 0 to 1");
    }
}
