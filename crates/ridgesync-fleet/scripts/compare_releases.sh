#!/usr/bin/env bash
# Prints the figures of docs/results.md for one release, a line for each measurement. It needs Linux and 32 cores.
set -uo pipefail

usage() {
  echo "usage: [SEED=86413] [TABLETS=4000] [RIDGESYNC=target/release/ridgesync] $0 prepare|run GROUP EXECUTABLE DIRECTORY" >&2
  echo "GROUP is main, bytes, costs, or baseline, which needs 99d2743 and the DIRECTORY of bytes." >&2
  echo "EXECUTABLE is the measured release, and RIDGESYNC the test tool." >&2
  echo "Prepare one DIRECTORY for each release, and then run the releases in turn. DIRECTORY/logs has the full output." >&2
  exit 2
}

(($# == 4)) || usage
executable=$(realpath "$3")
directory=$(realpath -m "$4")
ridgesync=$(realpath "${RIDGESYNC:-target/release/ridgesync}")
scripts=$(dirname "$(realpath "$0")")
seed=${SEED:-86413}
tablet_count=${TABLETS:-4000}
timeout_s=${TIMEOUT_S:-840}
declare -A workloads=([reference]="reference" [text]="text" [open]="open" [uneven]="uneven --gateways=false"
  [hot]="hot --tablets $((tablet_count / 4))" [heavy]="open --tablets $((tablet_count / 4)) --transactions-per-day 300")
mkdir -p "$directory/logs"

is_current_release() {
  [[ $("$executable" --version) == "$("$ridgesync" --version)" ]]
}

# Runs a command on the cores $2, with the log $1. Prints its figures, or the end of its output if it fails.
run_logged() {
  local log=$directory/logs/$1 start_s=$SECONDS
  if taskset --cpu-list "$2" timeout "$timeout_s" "${@:3}" >"$log" 2>&1; then
    echo "$1 ($((SECONDS - start_s)) s): $(summarize_log "$log")"
  else
    echo "$1 ($((SECONDS - start_s)) s) FAILED: $(grep '^All tablets' "$log") $(tail -n 2 "$log" | tail -c 200)"
  fi
}

# A row of a shift change becomes p50/p99/worst, and one of a catch-up TABLET:BYTES, with its seconds on a shaped link.
summarize_log() {
  awk -F ' *[|] *' '
    /^[a-z_0-9]+=[0-9]/ { printf "%s", $0 }
    $2 ~ /(s until current|s more)$/ { sub(/ until current/, "", $2); printf "%s %s/%s/%s; ", $2, $3, $5, $7 }
    /^- .*archive: / { gsub(/ of CPU on [0-9]+ cores|, idle [0-9]+ MB|archive: /, ""); printf "%s ", $0 }
    /^Catch-up over/ { is_shaped = /B\/s/ }
    $3 == "bytes" { for (column = 4; column <= NF; column++) if ($column == "s" || $column == "s to current") s_column = column }
    $2 ~ /^tablet-/ { printf "%d:%s%s ", substr($2, 8), $3, is_shaped ? " " $s_column " s" : "" }
  ' "$1"
}

# Prepares the data directories $1.
prepare_fleet() {
  run_logged "prepare-$1" 0-31 "$ridgesync" fleet benchmark --seed "$seed" --executable "$executable" \
    --prepared-dir "$directory/$1" --prepare-only "${@:2}"
}

# Runs the measurement $2 of measure_nodes.py on the cores $1, with the data directories $3 if it needs any.
measure_nodes() {
  run_logged "$2${3:+-$3}" "$1" "$scripts/measure_nodes.py" "$2" "$executable" ${3:+"$directory/$3"}
}

# The first incident writes for $1 days, and the others for the last three.
prepare_season() {
  local hours=$(($1 * 24))
  prepare_fleet "day-$1" --tablets "$tablet_count" --hours "$hours" --from-hour $((hours - 48)) --to-hour "$hours" \
    --full-traffic-hour $((hours - 72)) --replica-changes-per-day 0 --meeting-rate 0.001 --tablet tablet-00000 \
    --restarts-per-day 1.5 --running-days 8
  measure_nodes 0-31 settle "day-$1"
}

prepare_items() {
  prepare_fleet "items-$1" --tablets "$tablet_count" --hours 24 --from-hour 23 --to-hour 24 --items-per-board "$1" \
    --meeting-rate 0.001 --tablet tablet-00000
  measure_nodes 0-31 settle "items-$1"
}

prepare_costs() {
  local fleet=(--tablets "$tablet_count" --hours 72)
  prepare_season 120 &
  prepare_season 180 &
  prepare_items 1000 &
  { prepare_items 100 && prepare_items 300; } &
  { prepare_fleet fleet shift-change "${fleet[@]}" --sessions $((tablet_count / 25)) && measure_nodes 0-31 add-archives fleet; } &
  prepare_fleet writers "${fleet[@]}" --fleet-copies 9 --tablet tablet-00000,tablet-00012 &
  prepare_fleet links shift-change --tablets 200 --hours 72 --sessions 20 &
  wait
}

# Only the nodes whose commits are timed use the disk.
run_costs() {
  local first_core=16 fault name
  for fault in stall=5 stall=20 stall=70 new-address; do
    TMPDIR=/dev/shm run_logged "$fault" "$first_core-$((first_core + 3))" "$ridgesync" fleet benchmark shift-change \
      --executable "$executable" --prepared-dir "$directory/links" --no-bound --congestion-control cubic \
      --link-seed "$((seed + run_index))" --fault "$fault" &
    first_core=$((first_core + 4))
  done
  {
    TMPDIR=/dev/shm measure_nodes 12-15 idle writers
    for name in queries alerts; do TMPDIR=/dev/shm measure_nodes 12-15 "$name"; done
    if is_current_release; then TMPDIR=/dev/shm measure_nodes 12-15 attachments; fi
  } &
  measure_nodes 0-11 refill fleet
  measure_nodes 8-11 backlog fleet &
  for name in day-120 day-180 items-100 items-300 items-1000; do measure_nodes 0-7 starts "$name"; done
  wait
  TMPDIR=/dev/shm measure_nodes 0-31 scale-out fleet
}

# Prints the generator's options for the workload $1.
list_workload_options() {
  local options="--hours 72 --workload ${workloads[$1]}"
  [[ $options == *--tablets* ]] && echo "$options" || echo "$options --tablets $tablet_count"
}

prepare_workload() {
  local options
  read -ra options < <(list_workload_options "$2")
  prepare_fleet "$1" "${options[@]}" "${@:3}"
}

prepare_bytes() {
  for name in "${!workloads[@]}"; do prepare_workload "$name" "$name" --slowest & done
  wait
}

run_bytes() {
  for name in "${!workloads[@]}"; do
    run_logged "bytes-$name" 0-31 "$ridgesync" fleet benchmark --executable "$executable" \
      --prepared-dir "$directory/$name" --unshaped --no-relay &
  done
  wait
}

# Makes the directory $1-alone, which has only the first tablet of $1, and so the slowest.
select_first_tablet() {
  mkdir -p "$directory/$1-alone"
  find "$directory/$1" -mindepth 1 -maxdepth 1 -type d -exec ln -sft "$directory/$1-alone" {} +
  sed -E 's/("tablets":\["[^"]*")[^]]*/\1/' "$directory/$1/workload.json" >"$directory/$1-alone/workload.json"
}

prepare_main() {
  prepare_workload burst uneven shift-change --restarts-per-day 1.5 --sessions $((tablet_count / 20)) --running-archives 2 &
  for name in reference uneven; do
    prepare_workload "$name-restarts" "$name" --slowest --restarts-per-day 1.5 &
  done
  prepare_bytes
}

# The single tablets start 10 s apart, since each needs the CPU at first. Earlier releases are too slow for a second burst.
run_main() {
  local burst=("$ridgesync" fleet benchmark shift-change --executable "$executable" --prepared-dir "$directory/burst" --no-bound)
  {
    run_logged burst 0-27 "${burst[@]}"
    if is_current_release; then run_logged two-archives 0-27 "${burst[@]}" --running-archives 2 --fault kill; fi
  } &
  for name in uneven uneven-restarts reference reference-restarts; do
    select_first_tablet "$name"
    TMPDIR=/dev/shm run_logged "$name" 28-31 "$ridgesync" fleet benchmark --executable "$executable" \
      --prepared-dir "$directory/$name-alone" &
    sleep 10
  done
  wait
}

# The baseline has other options and another API, so its own benchmark plays the same scenario and tablets.
prepare_baseline() {
  local options tablets
  for name in reference uneven; do
    {
      read -ra options < <(list_workload_options "$name")
      tablets=$(grep -o 'tablet-[0-9]*' "$directory/$name/workload.json" | paste -sd ,)
      "$ridgesync" fleet generate --seed "$seed" "${options[@]}" --output "$directory/$name.jsonl.zst" 2>/dev/null
      run_logged "prepare-baseline-$name" 0-31 "$executable" fleet benchmark --scenario "$directory/$name.jsonl.zst" \
        --tablet "$tablets" --prepared-dir "$directory/baseline-$name" --unshaped
      select_first_tablet "baseline-$name"
    } &
  done
  wait
}

run_baseline() {
  for name in uneven reference; do
    TMPDIR=/dev/shm run_logged "baseline-$name" 28-31 "$executable" fleet benchmark \
      --prepared-dir "$directory/baseline-$name-alone" &
    sleep 10
  done
  wait
}

echo "$*" >>"$directory/logs/calls"
run_index=$(grep -c "^run $2 " "$directory/logs/calls")
[[ $1 =~ ^(prepare|run)$ && $2 =~ ^(main|bytes|costs|baseline)$ ]] || usage
"$1_$2"
