#!/usr/bin/env bash
# Prints the figures of docs/results.md, from generated scenarios alone.
set -euo pipefail

usage() {
  echo "usage: [SEED=1001] [TABLETS=4000] [RIDGESYNC=target/release/ridgesync] $0 GROUP..." >&2
  echo "GROUP is catch-up, yrs, crew, gateway, failover, archive-load, simulation, or season-DAYS such as season-120" >&2
  exit 2
}

seed=${SEED:-1001}
ridgesync=${RIDGESYNC:-target/release/ridgesync}
fleet=(--seed "$seed" ${TABLETS:+--tablets "$TABLETS"})
workloads=(reference text open hot uneven)

run_command() {
  echo "\$ $*"
  "$@"
}

run_benchmark() {
  run_command "$ridgesync" fleet benchmark "${fleet[@]}" "$@"
}

# The first incident writes for the whole season, and the others for its last three days. Every tablet restarts 1.5
# times a day throughout, and the measured ones have run for up to nine days.
measure_season() {
  local hours=$(($1 * 24))
  local season=(
    --hours "$hours" --from-hour $((hours - 48)) --to-hour "$hours" --full-traffic-hour $((hours - 72))
    --restarts-per-day 1.5 --replica-changes-per-day 0 --meeting-rate 0.001
    --tablet "tablet-00000,tablet-00026,tablet-00052,tablet-00078,tablet-00104,tablet-00130,tablet-00156,tablet-00182"
  )
  run_benchmark "${season[@]}" --running-days 9 catch-up gateway join tablet tablet-meetings crew --crew-round-trip-ms 700
  run_benchmark "${season[@]}" --first-contact gateway
  run_benchmark "${season[@]}" archive-load --sessions "${SESSIONS:-2000}"
}

simulate_fleet() {
  echo "\$ $ridgesync fleet generate --seed $seed $* | $ridgesync fleet simulate /dev/stdin"
  "$ridgesync" fleet generate --seed "$seed" "$@" | "$ridgesync" fleet simulate /dev/stdin
}

(($# > 0)) || usage
for group in "$@"; do
  case $group in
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
  season-*) measure_season "${group#season-}" ;;
  *) usage ;;
  esac
done
