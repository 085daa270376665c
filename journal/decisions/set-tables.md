# Naming sets in a session

> Naming cuts and sets of boards on the wire.

## Problem

0.3.0 had registers, baselines, adopted cuts, offers by IP address and summaries, each with its own messages. Two tablets without a baseline
listed every writer: 4.9 MB on day 120, which no satellite window completes.

## Choice

Two mechanisms replace them.

- **A table per direction.** Each set travels once, against the nearest of the last four from either side, and messages carry ids. No message
  type needs to know which set is a good reference.
- **A base by counts.** A device's dots sort by age, so the number of entries of each device and a hash name a cut. That holds between any two
  devices, with or without a baseline, and a wrong guess is detected by the hash and costs one round trip.

A set with more than 16,384 new ranges travels in parts that the receiver stores as known dots, so a new tablet's download of all writers resumes.

A predictor of each device's count from the elapsed time was planned and dropped unmeasured: the counts against a baseline already take about a
byte per device. journal/writer-table.md has the figures for a season.
