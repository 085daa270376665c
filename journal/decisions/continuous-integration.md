# Checks that can fail

> Skips, mutants and parallel stages.

## Problem

CI searched for the mutants' text without building one, always skipped the upgrade cases, and passed two tests when it had no
namespaces. Its stages ran one after another.

## Decisions

- **Skips.** libtest cannot skip at run time. Printing "skipped" and returning counts as a pass, and a build script that probes
  `unshare` goes stale. So those tests are `#[ignore = "needs user namespaces"]` and fail without them. CI reads the ignored tests
  from the output, runs those with that reason if it can, and lists the others.
- **Mutants.** Three per run, starting at an index from the commit hash: a commit count is constant in a shallow clone, and a date gives
  one commit different results. The tests first run without a mutant, because a failing test used to count as catching every mutant.
- **Parallel stages.** Cargo locks a profile's directory, so clippy, the mutants and the previous release each have their own. With two
  cores one stage runs at a time, since the black-box cases have timeouts.

## Figures

One run from an empty target directory, on 32 cores that other builds shared: 528 s and 137 CPU minutes. The five builds ran together
for 320 s. The tests then took 185 s, and the other stages ended within 210 s.

Pinned to two cores, with the builds other than the mutants' already done, the same commit took 1,503 s and gave the same verdict for each
regression case. A run from an empty target directory on two cores was not measured. Clippy's dependencies were then set to
`opt-level=0` and the previous release to `opt-level=1`; with the lint stage, both build in 15 CPU minutes.
