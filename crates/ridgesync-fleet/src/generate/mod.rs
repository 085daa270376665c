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
pub use self::options::{GenerateOptions, Workload};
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
    /// Ignore every option but --seed, --relays-only, --backlogs and --seasons, and draw a scenario of a few devices
    /// with random variations.
    #[arg(long)]
    pub tiny: bool,
    /// With --tiny: draw about 2,500 transactions, and slow satellite links that often stall.
    #[arg(long, requires = "tiny", conflicts_with = "relays_only")]
    pub backlogs: bool,
    /// With --tiny: draw many deletes, duplicate ids and joins, and idle days after the last write.
    #[arg(long, requires = "tiny", conflicts_with = "backlogs")]
    pub seasons: bool,
    #[command(flatten)]
    #[allow(missing_docs)]
    pub options: GenerateOptions,
}

/// Runs `fleet generate`.
pub fn write_scenario(arguments: &GenerateArguments) -> Result<()> {
    let options = &arguments.options;
    let scenario = if arguments.tiny {
        generate_tiny_scenario(
            options.seed,
            TinyKind::from_flags(options.relays_only, arguments.backlogs, arguments.seasons),
        )
    } else {
        generate_scenario(options)?
    };
    match &arguments.output {
        Some(path) => scenario.write(path)?,
        None => scenario.write_lines(std::io::stdout().lock()).context("cannot write to standard output")?,
    }
    eprintln!("{scenario}");
    Ok(())
}

/// A distribution of small scenarios.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TinyKind {
    /// See [`GenerateOptions::draw_tiny`].
    Direct,
    /// See [`GenerateOptions::draw_tiny_relayed`].
    RelaysOnly,
    /// See [`GenerateOptions::draw_tiny_backlogs`].
    Backlogs,
    /// See [`GenerateOptions::draw_tiny_seasons`].
    Seasons,
    /// See [`GenerateOptions::draw_tiny_combined`].
    Combined,
}

impl TinyKind {
    /// The kind that `--relays-only`, `--backlogs` and `--seasons` select.
    pub fn from_flags(relays_only: bool, backlogs: bool, seasons: bool) -> Self {
        match (relays_only, backlogs, seasons) {
            (true, _, true) => Self::Combined,
            (true, _, _) => Self::RelaysOnly,
            (_, true, _) => Self::Backlogs,
            (_, _, true) => Self::Seasons,
            _ => Self::Direct,
        }
    }
}

/// The scenario of `kind` that `seed` draws.
pub fn generate_tiny_scenario(seed: u64, kind: TinyKind) -> Scenario {
    let draw_options = match kind {
        TinyKind::Direct => GenerateOptions::draw_tiny,
        TinyKind::RelaysOnly => GenerateOptions::draw_tiny_relayed,
        TinyKind::Backlogs => GenerateOptions::draw_tiny_backlogs,
        TinyKind::Seasons => GenerateOptions::draw_tiny_seasons,
        TinyKind::Combined => GenerateOptions::draw_tiny_combined,
    };
    generate_scenario(&draw_options(seed)).expect("tiny options are within their ranges")
}

/// The scenario for `options`, or an error that names the option that is out of range.
pub fn generate_scenario(options: &GenerateOptions) -> Result<Scenario> {
    options.validate()?;
    let layout = &Layout::new(options);
    let devices = layout.list_devices();
    let mut boards: Vec<Board> =
        (0..options.board_count()).into_par_iter().map(|board| generate_board(options, board)).collect();
    let crews: Vec<_> = (0..layout.crew_count())
        .into_par_iter()
        .map(|crew| writes::generate_crew_writes(layout, crew))
        .collect();
    let (mut events, duration_s) = meetings::generate_meetings(layout);
    for (replica_sets, crew_events) in crews {
        for (tablet, stored) in replica_sets {
            stored
                .into_iter()
                .chain(layout.hot_boards())
                .for_each(|board| boards[board].holders.push(tablet));
        }
        events.extend(crew_events);
    }
    events.extend((0..devices.len()).flat_map(|device| faults::generate_faults(layout, device)));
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
            let scenario = generate_tiny_scenario(seed, TinyKind::Direct);
            let mut bytes = Vec::new();
            scenario.write_lines(&mut bytes).unwrap();
            assert_eq!(
                Scenario::parse(&bytes[..]).unwrap(),
                generate_tiny_scenario(seed, TinyKind::Direct),
                "seed {seed}"
            );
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
    fn with_relays_only_no_tablet_meets_an_archive() {
        for seed in 0..200 {
            let scenario = generate_tiny_scenario(seed, TinyKind::RelaysOnly);
            let mut bytes = Vec::new();
            scenario.write_lines(&mut bytes).unwrap();
            assert_eq!(Scenario::parse(&bytes[..]).unwrap(), scenario, "seed {seed}");
            let has_prefix = |devices: &[usize], prefix| {
                devices.iter().any(|&index| scenario.devices[index].name.starts_with(prefix))
            };
            let is_direct = |kind: &EventKind| matches!(kind, EventKind::Meeting { devices, .. } if has_prefix(devices, "hq") && has_prefix(devices, "tablet"));
            assert_eq!(count_events(&scenario, is_direct), 0, "seed {seed}");
        }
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
    fn a_workload_sets_defaults_that_other_options_override() {
        let parse = |arguments| {
            let options = GenerateOptions::parse(arguments).unwrap();
            format!("{:?}", GenerateOptions { workload: Workload::Reference, ..options })
        };
        for (arguments, expected) in [
            ("--workload text", "--free-text"),
            ("--workload open", "--free-text --uuid-ids --locality 0.3"),
            (
                "--workload hot --tablets 50",
                "--free-text --tablets 50 --hot-boards 10 --hot-share 0.3 --delete-share 0.02",
            ),
            (
                "--workload uneven",
                "--free-text --uuid-ids --gateways --incident-skew 1 --busy-board-share 0.01",
            ),
            (
                "--workload uneven --gateways=false",
                "--free-text --uuid-ids --incident-skew 1 --busy-board-share 0.01",
            ),
        ] {
            assert_eq!(parse(arguments), parse(expected));
        }
    }

    #[test]
    fn the_uneven_workload_has_unequal_incidents_and_busy_boards_that_most_of_an_incident_holds() {
        let options =
            GenerateOptions::parse("--workload uneven --tablets 1000 --hours 12 --items-per-board 4")
                .unwrap();
        let (layout, scenario) = (Layout::new(&options), generate_scenario(&options).unwrap());
        let get_incident = |tablet: usize| layout.get_incident((tablet - layout.tablets().start) / 5);
        let mut tablet_counts = vec![0; layout.incident_count()];
        layout.tablets().for_each(|tablet| tablet_counts[get_incident(tablet)] += 1);
        assert_eq!(tablet_counts, [430, 220, 150, 110, 90]);
        assert_eq!(layout.gateways().len(), 5);

        let mut write_counts: Vec<(usize, usize)> =
            (0..scenario.boards.len()).map(|board| (0, board)).collect();
        for event in &scenario.events {
            if let EventKind::Transaction { operations, .. } = &event.kind {
                operations.iter().for_each(|operation| write_counts[operation.board].0 += 1);
            }
        }
        write_counts.sort_unstable_by(|left, right| right.cmp(left));
        let busiest = &write_counts[..write_counts.len() / 100];
        let sum_counts =
            |counts: &[(usize, usize)]| counts.iter().map(|(count, _)| *count as f64).sum::<f64>();
        let share = sum_counts(busiest) / sum_counts(&write_counts);
        assert!((0.28..0.34).contains(&share), "share {share}");
        for &(_, board) in &busiest[..busiest.len() / 2] {
            let holders = &scenario.boards[board].holders;
            let incident = layout.get_incident(board * layout.crew_count() / scenario.boards.len());
            let holder_count = holders.iter().filter(|&&holder| get_incident(holder) == incident).count();
            assert!(
                holder_count * 4 > tablet_counts[incident] * 3,
                "board {board} has {holder_count} holders"
            );
        }
    }

    #[test]
    fn an_option_out_of_range_is_named() {
        let error =
            generate_scenario(&GenerateOptions { locality: 1.5, ..GenerateOptions::default() }).unwrap_err();
        assert_eq!(error.to_string(), "--locality 1.5 is outside the range 0 to 1");
    }
}
