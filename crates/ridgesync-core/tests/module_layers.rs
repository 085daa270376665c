//! The top-level modules of the core have no import cycle, also through the names that the crate's root exports.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// For each top-level module, the others that it names.
type Imports = BTreeMap<String, BTreeSet<String>>;

#[test]
fn no_top_level_module_is_in_an_import_cycle() {
    let imports = read_imports(&Path::new(env!("CARGO_MANIFEST_DIR")).join("src"));
    assert!(imports["replica"].contains("state") && imports["session"].contains("view"), "{imports:#?}");
    assert_eq!(select_cyclic_modules(imports), Imports::new());
}

#[test]
fn only_the_modules_of_a_cycle_are_reported() {
    let create_imports = |edges: &[(&str, &str)]| -> Imports {
        edges.iter().map(|(module, used)| (module.to_string(), BTreeSet::from([used.to_string()]))).collect()
    };
    let cycle = [("a", "b"), ("b", "a")];
    let imports = create_imports(&[cycle[0], cycle[1], ("top", "a"), ("other", "leaf")]);
    assert_eq!(select_cyclic_modules(imports), create_imports(&cycle));
}

/// Removes each module that no other imports or that imports no other, until none is left to remove.
fn select_cyclic_modules(mut imports: Imports) -> Imports {
    loop {
        let previous = imports.clone();
        imports.retain(|module, used| {
            used.retain(|other| previous.contains_key(other));
            !used.is_empty() && previous.values().any(|used| used.contains(module))
        });
        if imports == previous {
            return imports;
        }
    }
}

fn read_imports(source_directory: &Path) -> Imports {
    let root = read_code(&source_directory.join("lib.rs"));
    let mut exporters = BTreeMap::new();
    for statement in root.split("pub use ").skip(1) {
        let names = list_words(statement.split(';').next().unwrap());
        exporters.extend(names.iter().map(|name| (*name, names[0])));
    }
    let mut imports = Imports::new();
    for entry in fs::read_dir(source_directory).unwrap() {
        let path = entry.unwrap().path();
        let module = path.file_stem().unwrap().to_str().unwrap();
        for rest in read_code(&path).split("crate::").skip(1) {
            let names = match rest.strip_prefix('{') {
                Some(list) => list_words(list.split('}').next().unwrap()),
                None => list_words(rest.lines().next().unwrap())[..1].to_vec(),
            };
            let used = names.into_iter().map(|name| *exporters.get(name).unwrap_or(&name));
            let others = used.filter(|other| *other != module).map(str::to_owned);
            imports.entry(module.to_owned()).or_default().extend(others);
        }
    }
    imports
}

/// The Rust code at or below `path`, without comment lines and tests.
fn read_code(path: &Path) -> String {
    if path.file_stem().is_some_and(|name| name == "tests") {
        return String::new();
    }
    if path.is_dir() {
        return fs::read_dir(path).unwrap().map(|entry| read_code(&entry.unwrap().path())).collect();
    }
    let text = fs::read_to_string(path).unwrap_or_default();
    let lines = text.split("#[cfg(test)]\nmod tests {").next().unwrap().split_inclusive('\n');
    lines.filter(|line| !line.trim_start().starts_with("//")).collect()
}

fn list_words(text: &str) -> Vec<&str> {
    text.split(|character: char| !character.is_alphanumeric() && character != '_')
        .filter(|word| !word.is_empty())
        .collect()
}
