#!/usr/bin/env bash
# Prints the figures of docs/results.md, from generated scenarios alone.
set -euo pipefail

usage() {
  echo "usage: [SEED=1001] [TABLETS=4000] [PREPARED_DIR=DIR] [RIDGESYNC=target/release/ridgesync] [EXECUTABLE=FILE] $0 GROUP..." >&2
  echo "GROUP is shift-change, catch-up, yrs, crew, gateway, failover, archive-load, simulation, fleet-size, or season-DAYS such as season-120" >&2
  echo "PREPARED_DIR keeps the data directories of shift-change and of a season for later runs" >&2
  echo "EXECUTABLE is the binary that shift-change measures, such as an earlier release, and RESTARTS_PER_DAY (1.5) its history" >&2
  exit 2
}

seed=${SEED:-1001}
ridgesync=${RIDGESYNC:-target/release/ridgesync}
fleet=(--seed "$seed" ${TABLETS:+--tablets "$TABLETS"})
temporary_directory=$(mktemp -d)
trap 'rm -rf "$temporary_directory"' EXIT
prepared_directory=${PREPARED_DIR:-$temporary_directory}
workloads=(reference text open hot uneven)

run_command() {
  echo "\$ $*"
  "$@"
}

run_benchmark() {
  run_command "$ridgesync" fleet benchmark "${fleet[@]}" "$@"
}

# The first incident writes for the whole season, and the others for its last three days. Its tablets are measured.
list_season_options() {
  local hours=$(($1 * 24))
  echo --hours "$hours" --from-hour $((hours - 48)) --to-hour "$hours" --full-traffic-hour $((hours - 72)) \
    --replica-changes-per-day 0 --meeting-rate 0.001 --tablet tablet-00000,tablet-00052,tablet-00104 --crew-round-trip-ms 700
}

# Every tablet restarts 1.5 times a day throughout, and the measured ones have run for up to eight days.
measure_season() {
  local season
  read -ra season < <(list_season_options "$1")
  season+=(--restarts-per-day 1.5 --running-days 8 --prepared-dir "$prepared_directory/season-$1")
  run_benchmark "${season[@]}" catch-up gateway crew
  run_benchmark "${season[@]}" --unshaped join new-tablet tablet tablet-meetings
}

# Day 3 of the season without restarts, and the same in ten times the fleet.
measure_fleet_size() {
  local season
  read -ra season < <(list_season_options 3)
  for copy_count in 0 9; do
    run_benchmark "${season[@]}" --fleet-copies "$copy_count" --unshaped catch-up crew
  done
}

# The first argument names the prepared data directories, which belong to one seed and one executable.
run_shift_change() {
  run_benchmark shift-change --hours 72 --restarts-per-day "${RESTARTS_PER_DAY:-1.5}" \
    ${EXECUTABLE:+--executable "$EXECUTABLE"} --prepared-dir "$prepared_directory/$1" "${@:2}"
}

measure_shift_change() {
  local uneven=(--workload uneven --gateways=false)
  run_shift_change burst "${uneven[@]}" --sessions 200 --running-archives 2 --fault kill
  run_shift_change burst --fault kill
  run_shift_change fleet --sessions 2000 --crew-size 5 --own-links
  run_shift_change crews --sessions 500 --crew-size 5 --running-archives 2 --loss-percent 2 --round-trip-ms 700,1400
  run_shift_change crews --sessions 20 --congestion-control cubic --fault stall=5,stall=20,stall=70,new-address
  run_shift_change slowest-reference --slowest --sessions 1
  run_shift_change slowest-uneven "${uneven[@]}" --slowest --sessions 1
}

simulate_fleet() {
  echo "\$ $ridgesync fleet generate --seed $seed $* | $ridgesync fleet simulate /dev/stdin"
  "$ridgesync" fleet generate --seed "$seed" "$@" | "$ridgesync" fleet simulate /dev/stdin
}

(($# > 0)) || usage
for group in "$@"; do
  case $group in
  shift-change) measure_shift_change ;;
  catch-up)
    for workload in "${workloads[@]}"; do run_benchmark --hours 72 --workload "$workload" --slowest; done ;;
  yrs)
    for workload in "${workloads[@]}"; do
      for selection in "" --slowest; do
        run_command cargo bench -p ridgesync-cli --bench yrs -- "${fleet[@]}" --hours 72 --workload "$workload" --unshaped $selection
      done
    done ;;
  crew | gateway | failover) run_benchmark --hours 72 "$group" ;;
  archive-load)
    run_benchmark --hours 72 archive-load --sessions "${SESSIONS:-2000}"
    run_benchmark --hours 72 archive-load --sessions "${SESSIONS:-2000}" --reassignment-interval 14 ;;
  simulation)
    simulate_fleet --tablets "${TABLETS:-4000}"
    simulate_fleet --tablets "${TABLETS:-4000}" --window-s 60
    simulate_fleet --tablets "${TABLETS:-4000}" --gateways --archives 2
    simulate_fleet --tablets 400 --locality 0 --stalls-per-hour 20
    simulate_fleet --workload uneven --tablets 1000 --hours 72 ;;
  fleet-size) measure_fleet_size ;;
  season-*) measure_season "${group#season-}" ;;
  *) usage ;;
  esac
done
