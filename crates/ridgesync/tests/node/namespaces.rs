//! Runs a test in a process and namespaces of its own.

use std::process::Command;

const CHILD_VARIABLE: &str = "RIDGESYNC_TEST_CHILD";

/// New user, mount and network namespaces, in which an unprivileged user may mount and configure.
const UNSHARE: [&str; 5] = ["unshare", "--user", "--map-root-user", "--mount", "--net"];

/// Runs the current test again behind the command `prefix`. Returns true only in that child.
pub fn enter_child_process(prefix: &[&str]) -> bool {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        return true;
    }
    let mut command = Command::new("env");
    let test_name = std::thread::current().name().unwrap().to_owned();
    command.args(prefix).arg(std::env::current_exe().unwrap()).env(CHILD_VARIABLE, "1");
    let output = command.args([&test_name, "--exact", "--include-ignored", "--nocapture"]).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    print!("{text}");
    assert!(output.status.success() && text.contains("1 passed"));
    false
}

/// Like [`enter_child_process`], in namespaces where only loopback exists. Fails on a system that does not permit them
/// or lacks `ip`, so a caller has `#[ignore = "needs user namespaces"]`. `.ci/run` selects tests by that reason.
pub fn enter_namespaces() -> bool {
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        run_command(&["ip", "link", "set", "lo", "up"]);
    }
    enter_child_process(&UNSHARE)
}

pub fn run_command(words: &[&str]) {
    assert!(Command::new(words[0]).args(&words[1..]).status().unwrap().success(), "{words:?}");
}
