# The whole fleet, to its end

> 4,000 real nodes at 300,000 transactions a day, with faults.

## Question

Written before the run. No run of 4,000 tablets at their real traffic with faults has reached its end ([the earlier attempts](fleet-runs-0.6.md)). They need about 1 TB of memory,
so one machine cannot answer this.

With uneven traffic, gateways, couriers, two archives, replica-set changes, a 48-hour outage and every kind of fault: is no promise violated, is everything delivered, does every live device
settle, and are at most 5,000 transactions held back? Where does the run's time go?
