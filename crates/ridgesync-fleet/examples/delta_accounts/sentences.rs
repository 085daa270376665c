//! Replaces a scenario's generated text by real sentences.

use anyhow::{Result, ensure};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ridgesync_fleet::scenario::{Action, EventKind, Fields, Scalar, Scenario};

/// Gives each note one of three quarters of the lines of `text`, in turn, and each title 3 to 9 words of one of the others.
pub fn replace_texts(scenario: &mut Scenario, text: &str) -> Result<()> {
    let (mut lines, mut random) = (Vec::from_iter(text.lines()), ChaCha8Rng::seed_from_u64(1));
    ensure!(lines.len() >= 4, "--sentences has {} lines, expected at least 4", lines.len());
    lines.shuffle(&mut random);
    let (titles, notes) = lines.split_at(lines.len() / 4);
    let mut notes = notes.iter().cycle();
    let mut replace_fields = |fields: &mut Fields| {
        let replace_value = |(name, value): (&str, &Scalar)| {
            let text = match (name, value) {
                ("note", Scalar::Text(_)) => notes.next().map(|note| note.to_string()),
                ("title", _) => titles.choose(&mut random).map(|line| {
                    let words = Vec::from_iter(line.split(' '));
                    let count = random.random_range(3..=9).min(words.len());
                    words[random.random_range(0..=words.len() - count)..][..count].join(" ")
                }),
                _ => None,
            };
            (name.to_owned(), text.map_or_else(|| value.clone(), |text| Scalar::Text(text.into())))
        };
        *fields = fields.iter().map(replace_value).collect();
    };
    scenario
        .boards
        .iter_mut()
        .flat_map(|board| &mut board.items)
        .for_each(|item| replace_fields(&mut item.fields));
    for event in &mut scenario.events {
        let EventKind::Transaction { operations, .. } = &mut event.kind else { continue };
        for operation in operations {
            if let Action::Create { fields, .. } | Action::Set { fields } = &mut operation.action {
                replace_fields(fields);
            }
        }
    }
    Ok(())
}
