//! The modules of the core, of `session` and of `replica` have no import cycle, also through the names that their parent exports.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

/// For each module, the siblings that it names.
type Imports = BTreeMap<String, BTreeSet<String>>;

#[test]
fn no_top_level_module_is_in_an_import_cycle() {
    let imports = read_imports("", "lib.rs");
    assert!(imports["replica"].contains("state") && imports["session"].contains("view"), "{imports:#?}");
    assert_eq!(select_cyclic_modules(imports), Imports::new());
}

#[test]
fn no_module_of_session_is_in_an_import_cycle() {
    let imports = read_imports("session", "mod.rs");
    assert!(imports["serve"].contains("source") && imports["components"].contains("fetch"), "{imports:#?}");
    assert_eq!(select_cyclic_modules(imports), Imports::new());
}

/// Storing an entry indexes its request, which can find a duplicate and append a further entry. An upgrade in `staging` does the same.
#[test]
fn only_the_modules_that_store_entries_are_in_an_import_cycle_of_replica() {
    let imports = read_imports("replica", "mod.rs");
    assert!(imports["ingest"].contains("tasks") && imports["tasks"].contains("staging"), "{imports:#?}");
    let allowed = ["duplicates", "lineage", "log", "lost_past", "names", "requests", "staging"];
    let cyclic = select_cyclic_modules(imports);
    assert!(cyclic.keys().all(|module| allowed.contains(&module.as_str())), "{cyclic:#?}");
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

/// The imports among the children of the module `parent`, whose own code is in `root_name`.
fn read_imports(parent: &str, root_name: &str) -> Imports {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src").join(parent);
    let root = read_code(&directory.join(root_name));
    let mut exporters = BTreeMap::new();
    for statement in root.split("use ").skip(1) {
        let names = list_words(statement.trim_start_matches("self::").split(';').next().unwrap());
        exporters.extend(names.iter().map(|name| (*name, names[0])));
    }
    let absolute_prefix = if parent.is_empty() { "crate::".to_owned() } else { format!("crate::{parent}::") };
    let mut imports = Imports::new();
    for path in list_source_files(&directory).iter().filter(|path| **path != directory.join(root_name)) {
        let relative_path = path.strip_prefix(&directory).unwrap().with_extension("");
        let module = relative_path.iter().next().unwrap().to_str().unwrap();
        let depth = relative_path.iter().filter(|part| *part != "mod").count();
        let code = read_code(path).replace(&"super::".repeat(depth), &absolute_prefix);
        for rest in code.split(&absolute_prefix).skip(1) {
            let names = match rest.strip_prefix('{') {
                Some(list) => list_words(list.split('}').next().unwrap()),
                None => list_words(rest.lines().next().unwrap()).into_iter().take(1).collect(),
            };
            let used = names.into_iter().map(|name| *exporters.get(name).unwrap_or(&name));
            let others = used.filter(|other| *other != module).map(str::to_owned);
            imports.entry(module.to_owned()).or_default().extend(others);
        }
    }
    imports
}

/// The files at or below `path`, without tests.
fn list_source_files(path: &Path) -> Vec<PathBuf> {
    if path.file_stem().is_some_and(|name| name == "tests") {
        return Vec::new();
    }
    if path.is_dir() {
        return fs::read_dir(path)
            .unwrap()
            .flat_map(|entry| list_source_files(&entry.unwrap().path()))
            .collect();
    }
    vec![path.to_owned()]
}

/// The Rust code of a file, without comment lines and tests.
fn read_code(path: &Path) -> String {
    let text = fs::read_to_string(path).unwrap_or_default();
    let lines = text.split("#[cfg(test)]\nmod tests {").next().unwrap().split_inclusive('\n');
    lines.filter(|line| !line.trim_start().starts_with("//")).collect()
}

fn list_words(text: &str) -> Vec<&str> {
    text.split(|character: char| !character.is_alphanumeric() && character != '_')
        .filter(|word| !word.is_empty())
        .collect()
}
