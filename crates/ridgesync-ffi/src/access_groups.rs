//! The access groups of restricted boards.

use crate::node::Node;

/// An access group that this device knows of.
#[derive(uniffi::Record)]
pub struct AccessGroup {
    /// The name in its first grant.
    pub name: String,
    /// Whether this device can create, read and write its boards.
    pub is_granted: bool,
}

#[uniffi::export]
impl Node {
    /// Lists the access groups, by name.
    pub fn list_access_groups(&self) -> Vec<AccessGroup> {
        let groups = self.node.list_access_groups().into_iter();
        groups.map(|group| AccessGroup { name: group.name, is_granted: group.is_granted }).collect()
    }
}
