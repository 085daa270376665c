//! Decides the access group of each board of an import, so that restricted data never reaches an ordinary board.

use std::collections::HashMap;

use anyhow::{Result, bail, ensure};
use ridgesync::AccessGroup;
use ridgesync::core::BoardId;
use ridgesync::text::{Accents, fold_text};

use super::import_file::FileBoard;
use crate::directory::Directory;

#[derive(clap::Args)]
pub struct RestrictionOptions {
    /// Restrict the boards that it creates to this access group, and refuse existing boards outside that
    #[arg(long, value_name = "GROUP")]
    access_group: Option<String>,
    /// Confirm that every device may read the boards for which the file names no access group
    #[arg(long = "unrestricted", conflicts_with = "access_group")]
    is_unrestricted: bool,
}

impl RestrictionOptions {
    /// Gives `boards` the group of `--access-group`. That replaces only a group that is not among the fleet's `groups`.
    /// Fails unless this device has the grant of each board's group.
    pub fn assign_groups(&self, boards: &mut [FileBoard], groups: &[AccessGroup]) -> Result<()> {
        let find_group = |name: &str| groups.iter().find(|group| group.name == name);
        let is_granted = |name: &str| find_group(name).is_some_and(|group| group.is_granted);
        if let Some(name) = &self.access_group {
            ensure!(is_granted(name), "this device has no grant of access group {name:?}");
        }
        for board in boards {
            let (line, board_name) = (board.line, board.get_name());
            match (&board.access_group, &self.access_group) {
                (Some(own), Some(given)) if own != given && find_group(own).is_some() => bail!(
                    "line {line}: board {board_name:?} belongs to access group {own:?}, and --access-group is {given:?}"
                ),
                (_, Some(given)) => board.access_group = Some(given.clone()),
                (Some(own), None) => ensure!(
                    is_granted(own),
                    "line {line}: board {board_name:?} is restricted to access group {own:?}, of which this device has no \
                     grant. Import it on a device with that grant"
                ),
                (None, None) => {}
            }
        }
        Ok(())
    }

    /// Fails if one of `boards` has a group and its target has another, or if it has none and may have been meant as restricted.
    pub fn check_targets(
        &self,
        (boards, targets): (&[FileBoard], &[Option<BoardId>]),
        groups: &[AccessGroup],
        directory: &Directory,
    ) -> Result<()> {
        let forbidden_group = find_forbidden_group(groups, directory);
        let restricted_names = directory.list_boards().filter_map(|board| {
            Some((fold_text(board.name.as_ref()?, Accents::Ignore), board.access_group.as_ref()?))
        });
        let groups_by_name: HashMap<_, _> = restricted_names.collect();
        let find_target_group = |target: Option<BoardId>| directory.get_summary(target?).access_group;
        // A board can have been renamed since the export, and a row that a user has added has no `board_id`.
        let names_in_file = boards.iter().zip(targets).filter_map(|(board, &target)| {
            let group = board.access_group.clone().or_else(|| find_target_group(target))?;
            Some((fold_text(board.name.as_ref()?, Accents::Ignore), (board.line, group)))
        });
        let groups_by_name_in_file: HashMap<_, _> = names_in_file.collect();
        for (board, &target) in boards.iter().zip(targets) {
            let (line, name) = (board.line, board.get_name());
            let target_group = find_target_group(target);
            if let Some(group) = &board.access_group {
                ensure!(
                    target.is_none() || target_group.as_ref() == Some(group),
                    "line {line}: board {name:?} exists outside access group {group:?}"
                );
                continue;
            }
            if self.is_unrestricted || target_group.is_some() || target.is_some() && target == board.id {
                continue;
            }
            let folded_name = fold_text(&name, Accents::Ignore);
            let reason = if board.id.is_some_and(BoardId::has_restricted_marker) {
                "its board_id is that of a restricted board".to_owned()
            } else if let Some(group) = groups_by_name.get(&folded_name) {
                format!("a board of access group {group:?} has that name")
            } else if let (None, Some((line, group))) = (board.id, groups_by_name_in_file.get(&folded_name)) {
                format!("the board of access group {group:?} on line {line} has that name")
            } else if let (None, Some(group)) = (target, &forbidden_group) {
                format!("this device cannot read the names of the boards of {group}")
            } else {
                continue;
            };
            bail!(
                "line {line}: every device could read board {name:?}, and {reason}. Pass --unrestricted if that is intended, \
                 or import with --access-group GROUP on a device with that grant"
            );
        }
        Ok(())
    }
}

/// Describes a group that can have boards whose names this device cannot read.
fn find_forbidden_group(groups: &[AccessGroup], directory: &Directory) -> Option<String> {
    let name =
        groups.iter().find(|group| !group.is_granted).map(|group| format!("access group {:?}", group.name));
    let has_unnamed =
        || directory.list_boards().any(|board| board.name.is_none() && board.id.has_restricted_marker());
    name.or_else(|| has_unnamed().then(|| "an access group".to_owned()))
}
