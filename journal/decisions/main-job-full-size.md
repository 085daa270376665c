# The main job at full size

> 2,000 of 4,000 `uneven` tablets return at once to two archives: how long it takes, the limit, and where the time goes.

## Question

One machine cannot play 2,000 tablets without being the limit: 200 take 380 s of CPU. So this needs separate machines for the two archives and the tablets.
How long do 2,000 `uneven` tablets take after 48 hours with restarts, how far is that from the limit, and what do they wait for?
