//! Executions that combine the triggers of all merge rules, judged by what clients wrote and read.
//!
//! A failing execution is shrunk, and printed as one JSON line for each action. `RIDGESYNC_TRIGGERS=Retries,Clocks`
//! selects the triggers from which each seed draws.

mod actions;
mod clients;
mod fleet;
mod history;
mod outcomes;

use std::cell::Cell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

use actions::{Action, Plan, Trigger};
use fleet::Fleet;

const DEFAULT_TRIGGERS: &str = "Retries,Clocks,WriteOffs,Labels,Imports,ReusedIds,LostMoves,Transfers";

thread_local! {
    static IS_PANIC_EXPECTED: Cell<bool> = const { Cell::new(false) };
}

struct Failure {
    message: String,
    trace: Vec<serde_json::Value>,
}

impl Failure {
    /// Each message of the oracle begins with its promise.
    fn get_promise(&self) -> Option<&str> {
        self.message.split(':').next()
    }
}

pub fn run_execution(seed: u64) {
    check_plan(draw_plan(seed));
}

pub fn run_execution_with_bundles(seed: u64) {
    check_plan(draw_plan(seed).insert_bundle_actions());
}

fn draw_plan(seed: u64) -> Plan {
    let names = std::env::var("RIDGESYNC_TRIGGERS").unwrap_or_else(|_| DEFAULT_TRIGGERS.to_owned());
    Plan::draw(seed, &Vec::from_iter(names.split(',').map(Trigger::from_name)))
}

fn check_plan(mut plan: Plan) {
    let seed = plan.seed;
    if let Some(failure) = find_failure(&plan) {
        let Failure { message, trace } = shrink_plan(&mut plan, failure);
        let lines: Vec<String> = trace.iter().map(ToString::to_string).collect();
        panic!("seed {seed}: {message}\n{}", lines.join("\n"));
    }
}

fn find_failure(plan: &Plan) -> Option<Failure> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let print_panic = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            if !IS_PANIC_EXPECTED.get() {
                print_panic(info);
            }
        }));
    });
    let mut fleet = Fleet::new(plan);
    IS_PANIC_EXPECTED.set(true);
    let result = panic::catch_unwind(AssertUnwindSafe(|| {
        plan.actions.iter().for_each(|(device, action)| fleet.run_action(*device, action));
        fleet.check_outcome(plan.triggers.contains(&Trigger::LostMoves));
    }));
    IS_PANIC_EXPECTED.set(false);
    let payload = result.err()?;
    let text = payload.downcast_ref::<&str>().map(ToString::to_string);
    let message = text.or_else(|| payload.downcast_ref::<String>().cloned()).unwrap_or_default();
    Some(Failure { message, trace: fleet.trace })
}

/// Removes actions and operations for as long as the same promise fails.
fn shrink_plan(plan: &mut Plan, mut failure: Failure) -> Failure {
    let mut try_plan = |plan: &mut Plan, candidate: Plan| {
        let found = find_failure(&candidate).filter(|found| found.get_promise() == failure.get_promise());
        found.map(|found| (*plan, failure) = (candidate, found)).is_some()
    };
    for chunk_length in [32, 16, 8, 4, 2, 1, 1, 1] {
        for start in (0..plan.actions.len()).step_by(chunk_length).rev() {
            let mut candidate = plan.clone();
            candidate.actions.drain(start..plan.actions.len().min(start + chunk_length));
            try_plan(plan, candidate);
        }
    }
    for index in 0..plan.actions.len() {
        for operation_index in (0..actions::MAX_OPERATION_COUNT).rev() {
            let mut candidate = plan.clone();
            if let Action::Commit(choices) = &mut candidate.actions[index].1
                && operation_index < choices.len()
            {
                choices.remove(operation_index);
                try_plan(plan, candidate);
            }
        }
    }
    failure
}
